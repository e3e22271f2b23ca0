DROP FUNCTION IF EXISTS cleave.require_undisturbed;
DROP FUNCTION IF EXISTS cleave.table_digest;
