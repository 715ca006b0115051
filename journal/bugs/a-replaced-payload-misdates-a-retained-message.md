# A hook that replaced its payload misdated a held retained message

**How it showed.** A device sent a retained value behind a CONNECT that was waiting, and left. The program's `authorizePublish` replaced the payload. An earlier value stayed retained.

**Cause.** The time of [a held message](an-older-retained-value-wins.md) was kept by its payload, since Aedes gives the store a copy of the packet. With a new payload it counted as having come with the CONNECT.

**Fix.** The time is kept by the packet, and handed to the store during `publish`. The second date, that of the CONNECT, is gone.

**Cost.** One look-up for each message.

**Test.** "dates a held retained message by its arrival …" in `adapters/test/messages.test.js`.
