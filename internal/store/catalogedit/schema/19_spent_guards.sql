-- DROP STATISTICS does not wait for a table's readers, and one that is planning just then fails with "cache lookup failed". So a read guard is
-- first handed to cleave.mould, where such a reader still finds it. fence.DropSpentGuards drops it once they have ended.
CREATE FUNCTION cleave.retire_seals(seals oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE pg_attribute SET attname = attname -- which makes every backend list the table's statistics again
    WHERE attnum = -1 AND attrelid = ANY (ARRAY(SELECT stxrelid FROM pg_statistic_ext WHERE oid = ANY (seals)));
    UPDATE pg_depend SET refobjid = 'cleave.mould'::regclass
    WHERE classid = 'pg_statistic_ext'::regclass AND objid = ANY (seals) AND refclassid = 'pg_class'::regclass;
    UPDATE pg_statistic_ext SET stxrelid = 'cleave.mould'::regclass, stxname = format('spent_%s_%s', stxrelid, oid) WHERE oid = ANY (seals);
END $$;

CREATE VIEW cleave.spent_seals AS
SELECT format('%s.%I', stxnamespace::regnamespace, stxname) AS name, split_part(stxname, '_', 2) AS relation
FROM pg_statistic_ext WHERE stxrelid = 'cleave.mould'::regclass;

REVOKE ALL ON FUNCTION cleave.retire_seals FROM PUBLIC;
