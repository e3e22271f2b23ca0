-- cleave.guard_fast_path makes another in its place.
DROP FUNCTION IF EXISTS pg_catalog.cleave_own_query_text();
