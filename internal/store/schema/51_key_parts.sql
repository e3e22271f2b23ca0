-- Derives from a foreign key the pieces of SQL that its stand-ins are made of.

-- A type's name as no search_path can misread it.
CREATE FUNCTION cleave.type_name(given oid) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT format('%s.%I', typnamespace::regnamespace, typname) FROM pg_type WHERE oid = given);

-- Reads a column of a token. A cast to an application's type could be the application's function, so those types are
-- read by their input function.
CREATE FUNCTION cleave.key_reader(given oid, token text, n bigint) RETURNS text LANGUAGE sql STABLE
RETURN format(CASE WHEN given < 16384 THEN 'cleave.key_part(%s, %s)::%s'
    ELSE '(SELECT v FROM json_to_record(json_build_object(''v'', cleave.key_part(%s, %s))) AS r(v %s))' END,
    token, n, cleave.type_name(given));

-- One row for each pair of columns. As in PostgreSQL, both sides are cast to the types that the key's operator takes. Planning
-- the query takes far longer than running it, so the plan is kept.
CREATE FUNCTION cleave.key_columns(key oid) RETURNS TABLE (
    n bigint, child text, parent text, child_type oid, parent_type oid, child_cast text, parent_cast text,
    equals text, collates text, loose boolean, hashed boolean, cleared boolean, obstacle text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT u.n, quote_ident(c.attname), quote_ident(p.attname), ct.oid, pt.oid,
        '::' || cleave.type_name(rt), '::' || cleave.type_name(lt),
        format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname),
        CASE WHEN l.oid IS NULL THEN '' ELSE format(' COLLATE %s.%I', l.collnamespace::regnamespace, l.collname) END,
        coalesce(NOT l.collisdeterministic, false),
        o.oprcanhash AND pt.typcategory NOT IN ('A', 'R'),
        k.confdelsetcols IS NULL OR c.attnum = ANY (k.confdelsetcols),
        CASE
            WHEN (SELECT provolatile <> 'i' FROM pg_proc WHERE oid = o.oprcode) OR EXISTS (
                SELECT FROM pg_cast a JOIN pg_proc f ON f.oid = a.castfunc
                WHERE (a.castsource, a.casttarget) = (ct.oid, rt) AND ct.oid <> rt AND (f.provolatile <> 'i' OR f.oid >= 16384))
            THEN format('column %I is compared with %I by way of session settings or a custom cast', c.attname, p.attname)
            WHEN pt.oid >= 16384 AND pt.typtype <> 'e' AND (pt.typtype <> 'b' OR pt.typcategory = 'A')
            THEN format('column %I has a custom composite, array or range type', p.attname)
            WHEN to_jsonb(k) ->> 'conperiod' = 'true' THEN 'it has a PERIOD'
        END
    FROM pg_constraint k
        CROSS JOIN unnest(k.conkey, k.confkey, k.conpfeqop) WITH ORDINALITY u(child, parent, operator, n)
        JOIN pg_attribute c ON (c.attrelid, c.attnum) = (k.conrelid, u.child)
        JOIN pg_attribute p ON (p.attrelid, p.attnum) = (k.confrelid, u.parent)
        JOIN pg_operator o ON o.oid = u.operator
        JOIN pg_type ct ON ct.oid = cleave.base_type(c.atttypid)
        JOIN pg_type pt ON pt.oid = cleave.base_type(p.atttypid)
        LEFT JOIN pg_collation l ON l.oid = p.attcollation
        CROSS JOIN LATERAL (
            SELECT CASE typtype WHEN 'p' THEN pt.oid ELSE o.oprleft END, CASE typtype WHEN 'p' THEN ct.oid ELSE o.oprright END
            FROM pg_type WHERE oid = o.oprleft) operand(lt, rt)
    WHERE k.oid = key
    ORDER BY u.n;
END $$;

-- Why a key cannot be enforced between stores, or NULL.
CREATE FUNCTION cleave.key_obstacle(key oid) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT min(obstacle) FROM cleave.key_columns(key));

-- A table as a foreign key sees it: with its partitions, and without the tables that inherit from it.
CREATE FUNCTION cleave.key_table(relation oid) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
RETURN (SELECT CASE relkind WHEN 'p' THEN '' ELSE 'ONLY ' END || relation::regclass FROM pg_class WHERE oid = relation);

-- The statement that an action runs on the children of the parents in $1, whose new keys are in $2.
CREATE FUNCTION cleave.key_action(id int, k pg_constraint, deleted boolean, matches text) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE
        WHEN action IN ('a', 'r') THEN 'NULL'
        WHEN action = 'c' AND deleted THEN format('DELETE FROM %s c USING %s WHERE %s', child, parents, matches)
        ELSE format('UPDATE %s c SET %s FROM %s WHERE %s', child, (
            SELECT string_agg(c.child || ' = ' || CASE action WHEN 'c' THEN 'k.new' || n WHEN 'n' THEN 'NULL' ELSE 'DEFAULT' END, ', ')
            FROM cleave.key_columns(k.oid) c WHERE cleared OR NOT deleted), parents, matches)
    END
    FROM (VALUES (CASE WHEN deleted THEN k.confdeltype ELSE k.confupdtype END, cleave.key_table(k.conrelid),
        format('cleave.key_%s_parents($1, $2) k', id))) v(action, child, parents)
$$;

-- The value of each {name} in the templates. There, c is a child row, p a parent row and k a decoded token.
CREATE FUNCTION cleave.key_parts(s cleave.stand_ins, k pg_constraint) RETURNS jsonb
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT to_jsonb(parts) || jsonb_build_object(
        'on_delete', cleave.key_action(s.id, k, true, child_matches),
        'on_update', cleave.key_action(s.id, k, false, child_matches),
        'on_delete_but_gone', cleave.key_action(s.id, k, true, child_matches || not_gone),
        'on_update_but_gone', cleave.key_action(s.id, k, false, child_matches || not_gone))
    FROM (SELECT
        s.id, to_char(s.id, 'FM000000') AS rank, s.since, quote_literal(s.name) AS name,
        k.confmatchtype = 'f' AS match_full,
        k.conrelid::regclass AS child, cleave.key_table(k.conrelid) AS child_rows,
        quote_literal(k.conrelid::regclass) AS child_name, quote_literal(k.confrelid::regclass) AS parent_name,
        k.confrelid::regclass AS parent, cleave.key_table(k.confrelid) AS parent_rows,
        (SELECT relkind = 'p' FROM pg_class WHERE oid = k.confrelid) AS partitioned,
        (SELECT CASE WHEN relkind = 'p' THEN 'cleave.key_token(TG_TABLE_SCHEMA) || ''.'' || cleave.key_token(TG_TABLE_NAME)' ELSE '''''' END
            FROM pg_class WHERE oid = k.conrelid) AS child_partition,
        count(*) AS width, ' AND pg_catalog.concat(c.tableoid, c.ctid) OPERATOR(pg_catalog.<>) ALL (cleave_gone)' AS not_gone,
        CASE WHEN bool_and(ARRAY[child_type, parent_type] <@ '{int2,int4,int8,numeric,uuid,text,varchar,bpchar,bool}'::regtype[]::oid[])
            THEN '' ELSE 'SET DateStyle = ISO SET IntervalStyle = iso_8601 SET TimeZone = UTC SET extra_float_digits = 3 '
                'SET bytea_output = hex SET lc_monetary = ''C'' SET array_nulls = on' END AS settings,
        string_agg('c.' || child, ', ') AS child_columns,
        string_agg('OLD.' || child, ', ') AS old_child, string_agg('NEW.' || child, ', ') AS new_child,
        string_agg('OLD.' || parent, ', ') AS old_parent, string_agg('NEW.' || parent, ', ') AS new_parent,
        string_agg(format('cleave.key_token(NEW.%s)', child), ' || ''.'' || ') AS child_token,
        string_agg(format('cleave.key_token(c.%s)', child), ' || ''.'' || ') AS stored_token,
        string_agg(format('cleave.key_token(p.%s)', parent), ' || ''.'' || ') AS held_token,
        string_agg(format('cleave.key_token(OLD.%s)', parent), ' || ''.'' || ') AS old_token,
        string_agg(format('cleave.key_token(NEW.%s)', parent), ' || ''.'' || ') AS new_token,
        coalesce(string_agg(format('NEW.%s%s%s', child, child_cast, collates), ', ') FILTER (WHERE hashed), '0') AS child_hashed,
        coalesce(string_agg(format('k.k%s%s%s', n, child_cast, collates), ', ') FILTER (WHERE hashed), '0') AS key_hashed,
        coalesce(string_agg(format('k.k%s%s%s', n, parent_cast, collates), ', ') FILTER (WHERE hashed), '0') AS parent_hashed,
        string_agg(format('k%s %s', n, cleave.type_name(child_type)), ', ') AS child_fields,
        string_agg(format('k%1$s %2$s, new%1$s %2$s', n, cleave.type_name(parent_type)), ', ') AS parent_fields,
        string_agg(cleave.key_reader(child_type, 'key', n) || ' AS k' || n, ', ') AS read_child,
        string_agg(cleave.key_reader(parent_type, 'key', n) || ', ' || cleave.key_reader(parent_type, 'new_key', n), ', ') AS read_parent,
        string_agg(format('p.%s%s %s k.k%s%s', parent, parent_cast, equals, n, child_cast), ' AND ') AS parent_matches,
        string_agg(format('k.k%s%s%s %s c.%s%s', n, parent_cast, CASE WHEN loose THEN collates END, equals, child, child_cast), ' AND ') AS child_matches,
        string_agg(format('p.%1$s%2$s %3$s k.k%4$s%2$s', parent, parent_cast, equals, n), ' AND ') AS same_parent,
        string_agg(format('c.%1$s%2$s %3$s k.k%4$s%2$s', child, child_cast, equals, n), ' AND ') AS same_child
        FROM cleave.key_columns(k.oid)) parts
$$;

-- Changes whenever cleave.key_parts or the key's actors would, and is much quicker to work out.
CREATE FUNCTION cleave.key_digest(s cleave.stand_ins) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT md5(concat_ws(' ', s.child, s.name, replace(pg_get_constraintdef(k.oid), ' NOT VALID', ''),
        c.relowner::regrole, c.relforcerowsecurity, p.relowner::regrole, p.relforcerowsecurity, (
        SELECT string_agg(concat(atttypid::regtype, attcollation::regcollation), ' ' ORDER BY attrelid, attnum) FROM pg_attribute
        WHERE attrelid = k.conrelid AND attnum = ANY (k.conkey) OR attrelid = k.confrelid AND attnum = ANY (k.confkey))))
    FROM pg_constraint k JOIN pg_class c ON c.oid = k.conrelid JOIN pg_class p ON p.oid = k.confrelid
    WHERE (k.conrelid, k.conname) = (s.child, s.name)
$$;

-- Fills in a template in one pass, so that braces in a table's name stay as they are.
CREATE FUNCTION cleave.expand(template text, parts jsonb) RETURNS text LANGUAGE sql IMMUTABLE
RETURN (SELECT string_agg(CASE n % 2 WHEN 1 THEN piece ELSE parts ->> piece END, '' ORDER BY n)
    FROM regexp_split_to_table(template, '[{}]') WITH ORDINALITY t(piece, n));
