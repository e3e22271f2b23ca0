DROP FUNCTION IF EXISTS cleave.group_read_by(oid);
