# A late cookie request delayed a peer handshake

CI found it: `KeepsNoStateWithoutCookieWhileHandshakesAccumulate` failed once under ThreadSanitizer on a busy machine, and in 10 of 10 runs that shared one core.

## Cause

If the client's timer has expired when it reads a HelloVerifyRequest, OpenSSL first repeats the old ClientHello, and then writes the one with the cookie. `DtlsSession` packed both into one datagram,
and `DTLSv1_listen` reads only the first record. The test never retransmits, so it failed; a node waits for its next retransmission. The first guess, an overflow of the test's socket buffer, was wrong.

## Fix and test

The ClientHello with a cookie replaces an unsent one without. `AnswersALateCookieRequestOnlyWithTheNewHello` failed before. The fix has no cost.

## The same mistake one flight later

The test failed once more on a busy machine, and then in 18 of 22 runs that shared one core. A late ServerHello made OpenSSL repeat the ClientHello too, in front of the client's second flight, and the server read only the hello.
Any later flight now replaces an unsent ClientHello. `AnswersALateServerFlightWithoutRepeatingTheHello` failed before, and the first test then passed in 30 of 30 such runs.
