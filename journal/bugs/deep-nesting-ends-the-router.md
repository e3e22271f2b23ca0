# Nesting across statements' limits ended or hung the router

- **Found by** a list of every cycle in the program's call graph, read by a model.
- **How it showed.** 5,000 `DO` blocks within each other got no answer in 150 s. In unit tests, a tree of many inlined views ended the process with `SIGSEGV`, and a chain of functions was followed to any depth.
- **Cause.** The parser bounds one text. Strings within strings, functions that call functions and views of views add up.
- **Fix.** Code is followed 16 strings deep and 50,000 frames far, and beyond that counts as code that may do anything. A join of such views, or a tree too deep to print, gets `54001`.
- **Cost.** A look at the stack's depth for each object of a new plan.
- **Test.** `clients/deep-nesting-ends-the-router.py`, and `internal/sql/analyze/depth_test.go`.
