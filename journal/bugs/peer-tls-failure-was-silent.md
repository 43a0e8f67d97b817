# Servers did not log TLS failures between them

A model tester gave one server a wrong certificate. It counted as down, but no log said why, because gRPC reports a failed handshake
like a stopped peer. The dialing server now logs it once a minute. Test: `TestAServerLogsThatItDistrustsAPeersCertificate`.
