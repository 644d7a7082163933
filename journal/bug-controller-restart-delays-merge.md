# A restart of all controllers delays a merge

It came from the journal (the second half of K19), and is open. No fix was built.

A down node's duration is written every 15 s, so a restart of every controller loses up to that much, besides the time in which none runs. More frequent writes only shorten it, and each goes to every node.

What is left to try: store the wall-clock time at which the node was marked down, and credit up to one interval from it. `ControllerCore` gets that clock only with admin requests so far.
