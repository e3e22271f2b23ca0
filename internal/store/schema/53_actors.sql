-- The role of cleave.key_actor is free of every table's row security, where PostgreSQL frees an owner only of its own tables'.
-- So if policies of other tables bind that owner, none of its code may run as that role.

-- Says whether the table takes that role, and its owner may use a table whose policies it could not switch off.
CREATE FUNCTION cleave.actor_has_more(rel oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    owner oid := (SELECT relowner FROM pg_class WHERE oid = rel AND relforcerowsecurity AND cleave.unbound_owner(rel) <> pg_get_userbyid(relowner));
BEGIN
    RETURN owner IS NOT NULL AND EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND relowner <> owner AND relnamespace <> 'cleave'::regnamespace
        AND NOT pg_has_role(owner, relowner, 'USAGE')
        AND (has_any_column_privilege(owner, oid, 'SELECT, INSERT, UPDATE') OR has_table_privilege(owner, oid, 'DELETE')));
END $$;

-- Says whether a query of the table, or else a write, would lend those rights to code. Planning alone calls the functions in its
-- indexes, checks and statistics, and an operator's negator.
CREATE FUNCTION cleave.lends_actor(rel oid, writing boolean) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF NOT cleave.actor_has_more(rel) THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        WITH RECURSIVE parts (part) AS (SELECT rel UNION SELECT inhrelid FROM pg_inherits JOIN parts ON inhparent = part)
        SELECT FROM parts, cleave.trees_of(part) trees
        WHERE EXISTS (SELECT FROM cleave.own_functions(trees) WHERE NOT prosecdef OR pronargdefaults > 0)
            OR EXISTS (SELECT FROM regexp_matches(trees, ':opno (\d+)', 'g') op JOIN pg_operator o ON o.oid = op[1]::oid
                JOIN pg_roles r ON r.oid = oprowner WHERE NOT rolsuper)
            OR writing AND (cleave.runs_code(part) OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = part) OR EXISTS (
                SELECT FROM pg_constraint JOIN pg_attrdef ON adrelid = conrelid AND adnum = ANY (conkey)
                WHERE conrelid = part AND 'd' IN (confdeltype, confupdtype) AND cleave.is_code(adbin))));
END $$;

-- Says whether a trigger that uses these tables could run the application's code without naming it: that of a cast, a type or an
-- operator, which can be another's negator, or of the tables' indexes, checks and statistics.
CREATE FUNCTION cleave.has_unnamed_code(tables oid[]) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cleave.own_functions(concat(
            (SELECT string_agg(':funcid ' || refobjid, ' ') FROM pg_depend
                WHERE refclassid = 'pg_proc'::regclass AND classid = ANY ('{pg_cast,pg_type,pg_operator}'::regclass[])),
            (SELECT string_agg(conbin, ' ') FROM pg_constraint WHERE contypid >= 16384 AND connamespace <> 'pg_catalog'::regnamespace),
            (SELECT string_agg(cleave.trees_of(rel), ' ') FROM unnest(tables) rel))) f
        WHERE (NOT prosecdef OR pronargdefaults > 0)
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, f.oid, 'e')));
END $$;

-- For cleave check, which does not know what other tables the triggers use.
CREATE FUNCTION cleave.lends_actor_to_triggers(rel oid) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.actor_has_more(rel) AND EXISTS (SELECT FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid
        WHERE tgrelid = rel AND tgenabled <> 'D' AND tgtype & 24 <> 0 AND NOT (tgisinternal OR tginitdeferred OR prosecdef OR pronamespace = 'cleave'::regnamespace))
        AND cleave.has_unnamed_code(ARRAY[rel])
$$;

CREATE FUNCTION cleave.keep_actor(rel regclass, writing boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.lends_actor(rel, writing) THEN
        RAISE feature_not_supported USING -- unsupported.KeyRole
            MESSAGE = format('table %s has FORCE ROW LEVEL SECURITY, so in a split database its code would pass the policies of other owners'' tables', rel),
            HINT = CASE WHEN writing THEN 'Change the children first.'
                ELSE 'Make the functions in its indexes, checks and statistics SECURITY DEFINER, with no default arguments.' END;
    END IF;
END $$;

-- The look before a query would miss DDL that waits for no reader, or that is later than the snapshot. cleave's own user only copies what exists.
CREATE FUNCTION cleave.keep_actors() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF session_user <> current_user AND EXISTS (SELECT FROM pg_roles WHERE rolname ^@ 'cleave_keys_') THEN
        PERFORM cleave.keep_actor(t.oid, false) FROM pg_class t WHERE relforcerowsecurity AND t.oid IN (
            WITH RECURSIVE changed (class, object) AS (
                SELECT classid, objid FROM pg_depend d WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
                    AND classid = ANY ('{pg_class,pg_constraint,pg_statistic_ext,pg_attrdef}'::regclass[])
                    AND (cleave.is_recent(d.xmin) OR refobjid IN (SELECT objid FROM pg_event_trigger_ddl_commands()))
                UNION SELECT 'pg_class'::regclass, inhrelid FROM pg_inherits WHERE cleave.is_recent(xmin)
            ), tables (rel) AS (
                SELECT object FROM changed WHERE class = 'pg_class'::regclass
                UNION SELECT refobjid FROM changed JOIN pg_depend ON (classid, objid, refclassid) = (class, object, 'pg_class'::regclass)
                UNION SELECT inhparent FROM pg_inherits JOIN tables ON inhrelid = rel
            ) TABLE tables);
    END IF;
END $$;
