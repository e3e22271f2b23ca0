-- A snapshot from before a group was declared may read it, unless something has arrived since.
CREATE SEQUENCE cleave.last_opening;
SELECT setval('cleave.last_opening', pg_current_xact_id()::text::bigint);
