-- Makes every backend plan anew its statements on a group, and takes no table's lock. The backends must then open those tables
-- again, which costs more than all their plans if the tables are many. A row that others have changed is not waited for.
CREATE FUNCTION cleave.drop_plans_on(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    relations oid[] := ARRAY(SELECT relation FROM cleave.placed WHERE group_id = grp LIMIT 65);
    touched   int;
BEGIN
    UPDATE pg_attribute SET attname = attname WHERE cardinality(relations) < 65 AND ctid = ANY (ARRAY(
        SELECT ctid FROM pg_attribute WHERE attrelid = ANY (relations) AND attnum = -1 FOR UPDATE SKIP LOCKED));
    GET DIAGNOSTICS touched = ROW_COUNT;
    IF touched < cardinality(relations) THEN
        PERFORM cleave.drop_plans();
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.drop_plans_on FROM PUBLIC;
