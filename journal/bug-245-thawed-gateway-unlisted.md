# Bug 245: `drain` overlooks a gateway that lost its name while frozen (open)

- **Found by:** a model that followed a lead on gateways' names.
- **Cause:** after a freeze of 5 s a namesake may register. The first gateway then serves unlisted, and `ccr drain` counts only the namesake's clients.
- **Fix:** none was tried.
- **Test:** none yet.
