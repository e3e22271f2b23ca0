-- Gives a new table to the group that it is meant for, so that it is born in that group's store. The first store
-- decides, in the transaction of the DDL, and a router tells the others.

-- The patterns among a group's tables, as regular expressions for schema.table.
CREATE TABLE cleave.patterns (group_id int NOT NULL, pattern text NOT NULL);

-- The tables that were born in a group, and that no declaration has matched yet. A declaration does not take them out.
CREATE TABLE cleave.unlisted (relation regclass PRIMARY KEY);

-- The one group whose pattern a table matches, or else the one whose role its owner is in. A group with a role takes
-- tables only from those who may change its schema.
CREATE FUNCTION cleave.group_meant_for(rel oid) RETURNS int LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH claims AS (
        SELECT g.id, 2 * EXISTS (SELECT FROM cleave.patterns WHERE group_id = g.id AND nspname || '.' || relname ~ pattern)::int
            + coalesce(team = relowner OR NOT rolsuper AND pg_has_role(relowner, team, 'MEMBER'), false)::int AS strength
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_roles o ON o.oid = relowner,
            cleave.groups g, to_regrole(quote_ident(nullif(g.role, ''))) team
        WHERE c.oid = rel AND (g.role = '' OR pg_has_role(session_user, team, 'MEMBER')))
    SELECT min(id) FROM claims WHERE strength > 0 AND strength = (SELECT max(strength) FROM claims) HAVING count(*) = 1
$$;

-- Says whether a new table has something that would keep it from moving with the group. It then stays where it is.
CREATE FUNCTION cleave.is_tied_here(rel oid, grp int) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT relpersistence <> 'p' OR relnatts = 0 FROM pg_class WHERE oid = rel)
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = rel AND attnum > 0 AND cleave.numbering_type(atttypid) IS NOT NULL)
        OR EXISTS (SELECT FROM pg_attrdef WHERE adrelid = rel AND pg_get_expr(adbin, adrelid) ~ '(txid|pg)_current_snapshot|_if_assigned')
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = rel AND attnum > 0 AND NOT attisdropped AND cleave.printable(cleave.base_type(atttypid)) IS NULL)
        OR EXISTS (
            SELECT FROM pg_partitioned_table JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs::int2[]), cleave.type_parts(atttypid) part
            WHERE partrelid = rel AND partstrat = 'h' AND (SELECT typtype FROM pg_type WHERE oid = part) = 'e') -- which hashes a label's OID
        OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class c ON relnamespace = pnnspid WHERE c.oid = rel AND relkind <> 'm')
        OR EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = rel)
        OR EXISTS (SELECT FROM cleave.foreign_keys k WHERE child = rel AND parent <> rel AND parent_group <> grp AND cleave.key_obstacle(k.oid) IS NOT NULL)
        OR EXISTS (
            SELECT FROM cleave.table_sequences s JOIN pg_sequence q ON seqrelid = s.sequence LEFT JOIN cleave.members m ON m.relation = s.sequence
            WHERE s.relation = rel AND CASE WHEN m.group_id IS NOT NULL THEN m.group_id <> grp ELSE
                seqcycle OR pg_sequence_last_value(seqrelid) IS NOT NULL
                OR EXISTS (SELECT FROM cleave.table_sequences other WHERE other.sequence = s.sequence AND other.relation <> rel) END);
END $$;

-- The one group whose tables a materialized view reads, directly or through views, once some others have joined a group. A group with a
-- role takes only its members' views: another's owner would lose the right to change it, and could stop the group's move.
CREATE FUNCTION cleave.group_read_by(rel oid, joining oid[] DEFAULT NULL, joined int DEFAULT NULL) RETURNS int LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE reads (relation) AS (
        SELECT rel
        UNION
        SELECT d.refobjid FROM reads JOIN pg_class c ON c.oid = relation AND (relkind = 'v' OR relation = rel)
        JOIN pg_rewrite w ON ev_class = relation
        JOIN pg_depend d ON (classid, objid, refclassid) = ('pg_rewrite'::regclass, w.oid, 'pg_class'::regclass))
    SELECT nullif(min(grp), 0) FROM reads r JOIN pg_class c ON c.oid = r.relation AND relkind NOT IN ('v', 'c') AND c.oid <> rel
    LEFT JOIN cleave.members m ON m.relation = coalesce(pg_partition_root(c.oid), c.oid),
        coalesce(m.group_id, CASE WHEN c.oid = ANY (joining) THEN joined END, 0) grp
    HAVING count(DISTINCT grp) = 1 AND every(NOT EXISTS (SELECT FROM cleave.groups WHERE id = grp AND role <> ''
        AND pg_has_role((SELECT relowner FROM pg_class WHERE oid = rel), to_regrole(quote_ident(role)), 'MEMBER') IS NOT TRUE))
$$;

CREATE FUNCTION cleave.join_group(rel regclass, grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO cleave.members SELECT rel, id FROM cleave.groups WHERE id = grp ON CONFLICT (relation) DO UPDATE SET group_id = grp;
    PERFORM cleave.capture_table(grp, relation) FROM cleave.to_capture WHERE relation = rel;
END $$;

-- In the first store, after DDL. Returns the groups of the new tables by name, for cleave.admit_newborns, or null.
--
-- A materialized view joins the group that it reads, unless that rests in the first store, or is moving and could not take it along.
CREATE FUNCTION cleave.place_newborns(token text) RETURNS json LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    born   record;
    joined jsonb;
BEGIN
    PERFORM cleave.require_token(token), cleave.require_no_numbers();
    FOR born IN
        SELECT c.oid::regclass AS relation, relkind, a.group_id, a.state, a.peer
        FROM (SELECT DISTINCT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock') l
        JOIN pg_class c ON c.oid = l.relation AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't'
        JOIN pg_depend row_type ON (classid, objid, deptype) = ('pg_type'::regclass, c.reltype, 'i') AND cleave.is_recent(row_type.xmin)
        JOIN cleave.authority a ON a.group_id = CASE relkind WHEN 'm' THEN cleave.group_read_by(c.oid) ELSE cleave.group_meant_for(c.oid) END
        WHERE pg_relation_size(c.oid) = 0 AND (SELECT true FROM cleave.members WHERE relation = c.oid) IS NULL
            AND CASE relkind WHEN 'm' THEN NOT relispopulated
                ELSE (SELECT true FROM cleave.placements WHERE relation = c.oid) AND (SELECT true FROM cleave.placed WHERE relation = c.oid) IS NULL END
            AND NOT EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent))
        ORDER BY c.oid
    LOOP
        IF (CASE born.relkind WHEN 'm' THEN CASE born.peer WHEN '' THEN born.state = 'follower' ELSE NOT cleave.is_tied_here(born.relation, born.group_id) END
            ELSE born.state = 'owner' AND born.peer = '' AND NOT EXISTS (SELECT FROM cleave.new_draws WHERE of_table = born.relation AND sequence_guarded)
                OR NOT cleave.is_tied_here(born.relation, born.group_id) END)
        THEN
            PERFORM cleave.join_group(born.relation, born.group_id);
            INSERT INTO cleave.unlisted VALUES (born.relation) ON CONFLICT DO NOTHING;
            joined := coalesce(joined, '{}') || jsonb_build_object(born.relation::text, born.group_id);
        END IF;
    END LOOP;
    RETURN joined;
END $$;

CREATE FUNCTION cleave.admit_newborns(token text, joined json) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM cleave.join_group(key::regclass, value::int) FROM json_each_text(joined);
END $$;

REVOKE ALL ON FUNCTION cleave.join_group FROM PUBLIC;
