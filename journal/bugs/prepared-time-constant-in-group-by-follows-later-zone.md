# A time constant in GROUP BY followed a later zone

- **Found by** an outside try at breaking the fixes, run by a model.
- **How it showed.** The first fix missed it.
- **Cause.** A parameter in place of one copy makes the statement invalid, so its type stayed unknown.
- **Fix.** The copies then share one parameter. A constant that is cast to a time and still cannot be judged gives 0A000.
- **Test.** `test/finds/clients/prepared-time-constant-in-group-by-follows-later-zone.py`.
