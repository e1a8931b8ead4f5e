# Bug 668: some of an order's instructions were ignored

A tester's script showed it. ParticipationRate (849) was on the list of fields that only describe.

Reading that list against FIX 4.4 took off more: OrigOrdModTime, PositionEffect, CoveredOrUncovered, the instructions for funds, and other names for the instrument.
SecurityID, SecurityType, CFICode, Product, ExDestination, SecurityExchange and TradeDate are taken only with the value that holds here.

Tests: `Terms.OneThatWouldNotBeHonouredIsRefusedByItsTag`, `Terms.DescriptionsAndDefaultsAreTaken`.
