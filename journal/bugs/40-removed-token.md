# 40. A token that was removed can go on working

**Status:** fixed

**How it showed.** A token still worked after its file was emptied, and after it was replaced while the certificate and its key did not fit.

**Cause.** Any error in any file kept all the former credentials.

**Fix.** Tokens are reloaded apart from TLS. A readable file's valid lines are the tokens, even if there are none. A change counts once two polls in a
row have found it, so that a file that is rewritten in place locks nobody out.

**Cost.** Files are polled every 0.4 s instead of every second. A file that is emptied by mistake gets senders a 401, on which they drop their spans.
One that cannot be read still keeps the former tokens.

**Tests.** `cargo test -p etg --test program a_token_that_is_removed`.

An independent check found that a file which is not UTF-8 counted as unreadable, and so kept a removed token in force. Its valid lines now count, and no others.
