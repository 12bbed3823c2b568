# The webhook said that a tap had returned, and then that it was silent

**Found by** an independent test of the webhook.

**How it showed.** When both findings of one gap were waiting, `tap-returned` was posted first. A receiver that goes by the last post was left believing that the tap was away.

**Cause.** Both are dated by the gap's start, and ties went by name. Different replicas may also have dated the two.

**Fix.** A gap is posted before the finding that settles it, whatever their dates. It can still come later if the receiver refused it, so its `text` also says that it is settled.

**Cost.** None.

**Test.** `TestAGapIsPostedBeforeTheFindingThatSettlesIt`, in `internal/office/console`.
