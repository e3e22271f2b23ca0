-- The relations that cleave must look at after a schema change, so that one statement costs the same in any schema.

-- In a router's DDL they are those that the transaction has locked, the dropped ones too, with their heirs and their sequences.
-- Anywhere else they are all that the store has or remembers.
CREATE FUNCTION cleave.ddl_scope() RETURNS oid[] LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF NOT cleave.is_broadcast() THEN
        RETURN ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'S', 'v', 'm', 'f')
            UNION SELECT relation FROM cleave.members UNION SELECT relation FROM cleave.placed);
    END IF;
    RETURN ARRAY(
        WITH RECURSIVE family (relation) AS (
            SELECT r FROM unnest(cleave.locked_relations(false)) r
            WHERE (SELECT relkind IN ('i', 'I', 't') OR relnamespace = 'cleave'::regnamespace FROM pg_class WHERE oid = r) IS NOT TRUE
            UNION
            SELECT heir FROM family, LATERAL (SELECT inhrelid FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid AND NOT relispartition
                WHERE inhparent = relation OFFSET 0) i (heir))
        TABLE family
        UNION
        SELECT s FROM family, LATERAL (
            SELECT objid FROM pg_depend WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, relation, 'pg_class'::regclass)
            UNION ALL
            SELECT unnest(ARRAY(SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_attrdef'::regclass, a.oid, 'pg_class'::regclass)))
            FROM pg_attrdef a WHERE adrelid = relation) used (s)
        WHERE (SELECT true FROM pg_sequence WHERE seqrelid = s));
END $$;
