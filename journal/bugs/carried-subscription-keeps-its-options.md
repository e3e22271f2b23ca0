# The advised subscription had other options and another owner

- **Found by:** A model that was fixing its neighbours.
- **How it showed:** `binary`, `streaming`, `disable_on_error`, `run_as_owner` and `two_phase` were lost. A slot named `null` was not found.
- **Cause:** [The same as for the origin](carried-subscription-loses-its-origin-filter.md), and an array without quotes.
- **Fix:** The same. `failover` cannot be set in a block, which warns of it.
- **Test:** `clients/carried-subscription-keeps-its-options.py`.
