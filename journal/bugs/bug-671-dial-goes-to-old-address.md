# Bug 671: a dial went to a name's old address

A tester's script showed it. Dials shared the resolver of ccr's own links, which answers from memory so that a failover needs no DNS. There a handshake catches a wrong peer, and a guest's dial has none.

Each dial now waits for a lookup, and fails if that does.

Test: `Resolver.AFreshAnswerFollowsANameThatMovesOrGoes`.
