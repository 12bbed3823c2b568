# Anthropic's tool runner, and Codex with only a base URL, got status 400

**Found by** running the unchanged clients against a link.

**How it showed.** `anthropic` 2.25.0 sends `thread` from its tool runner, and failed on its first call. Codex 0.183.0, with only `openai_base_url`, sends `internal_chat_message_metadata_passthrough` in each item, and `stream_options.reasoning_summary_delivery`.

**Cause.** A link refuses every field that it does not know.

**Fix.** `thread` is refused with `details.error_code` set to `thread_unsupported_request`, on which the library goes on without it. It must not be dropped, since a later request would have only the new messages. Codex's two fields are dropped.

**Test.** `TestAThreadIsRefusedWithTheCodeFromWhichAnthropicsLibrariesRecover` and `TestWhatCodexSendsItsOwnProviderIsDropped`.
