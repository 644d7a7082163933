# Two cabinets that reach only each other are ready

It came from the journal (K20), and is open. No fix was built.

`IsolationMonitor` asks only whether any other cabinet answers. Two cabinets that are cut off from a running fleet receive exactly the messages of two cabinets that alone survive. So a rule that fails the first
also fails the second, and a health-checked DNS name would then list no node, although the channels with replicas there still run.

What is left to try: a separate `/readyz` code for a minority, for load balancers that fall back to all nodes when none is healthy.
