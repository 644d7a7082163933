# Which packets cross between hosts

## Questions

[The full size](full-size-sets.md) broke at half the viewers per host that a tenth carried. One machine has no packet limit between hosts, so it cannot say why.

1. Is the cause the layout? A tenth as six cabinets of 40 nodes has four hosts per cabinet, like the full size.
2. Which packets cross between hosts, by kind, for channels, Zipf viewers and the surge?
3. Does a region per cabinet relieve that layout?
