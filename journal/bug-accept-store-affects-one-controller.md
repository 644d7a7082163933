# `cluster accept-store` ended a new cluster's wait at one controller only

Found by a model that tested [the wait for every configured controller](bug-erased-cabinets-pass-as-new-cluster.md), which caused it.

**How it showed.** Three of four configured cabinets ran. The command reported success, but two of the three controllers kept answering `GET /v1/channels` with 503.

**Cause.** `StoreVerifier::accept_store` cleared a flag in the memory of the controller that got the request. Before that change, the others had ended their own wait with three cabinets, which hid it.

**Fix.** Summaries carry the acceptance while the store has no channel.

**Tests.** `operator/accept-store-affects-one-controller` failed before, and passes. `AcceptanceOfNewStoreReachesEveryController` guards it.

**Cost.** One more field in a summary.
