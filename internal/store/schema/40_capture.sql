-- Capture: triggers that note each change to a group's tables in an outbox, inside the writer's transaction.
--
-- What DDL runs for each of a table's partitions is in PL/pgSQL, which keeps its plans.

CREATE TABLE cleave.captures (
    group_id int PRIMARY KEY,
    roots    oid[] NOT NULL
);

-- One row for each table that holds rows: partitions are listed, their parents are not.
CREATE TABLE cleave.captured (
    relation oid PRIMARY KEY,
    group_id int    NOT NULL,
    version  bigint NOT NULL,            -- changes with the layout
    layout   jsonb  NOT NULL
);

-- Gives versions, terms and generations, none of which may repeat.
CREATE SEQUENCE cleave.stamps;

-- Its row is written whenever a table's capture begins or ends.
CREATE TABLE cleave.last_captured (at timestamptz NOT NULL);
INSERT INTO cleave.last_captured VALUES (now());

-- Says whether a row that the snapshot shows has not been updated since.
CREATE FUNCTION cleave.is_latest(tbl text, place tid) RETURNS boolean LANGUAGE sql
RETURN currtid2(tbl, place) = place;

-- Keeps cleave's own DDL from starting cleave.follow_ddl. The application cannot work out the value. Calls nest.
CREATE FUNCTION cleave.hush_capture(hush boolean) RETURNS text LANGUAGE sql
RETURN set_config('cleave.changing_capture', CASE WHEN hush THEN concat(md5(cleave.broadcast_proof(true)), current_setting('cleave.changing_capture', true))
    ELSE substr(current_setting('cleave.changing_capture'), 33) END, true);

CREATE FUNCTION cleave.is_hushed() RETURNS boolean LANGUAGE sql STABLE
RETURN starts_with(current_setting('cleave.changing_capture', true), md5(cleave.broadcast_proof(true))) IS TRUE;
REVOKE ALL ON FUNCTION cleave.hush_capture, cleave.is_hushed FROM PUBLIC;

-- A group's outbox is a ring of tables, cleave.outbox_<group>_<slot>, read through the view cleave.outbox_<group>.
-- Writers fill one slot while the relay truncates the others. A long transaction pins only the slot that it wrote.
CREATE FUNCTION cleave.outbox_slots() RETURNS SETOF int LANGUAGE sql IMMUTABLE
BEGIN ATOMIC SELECT generate_series(0, 3); END;

-- Those, and the ones that a group has been given while long transactions pinned the others. These are heirs of slot 0.
CREATE FUNCTION cleave.slots_of(group_id int) RETURNS SETOF int LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT generate_series(0, max(s) + (SELECT count(*)::int FROM pg_inherits WHERE inhparent = format('cleave.outbox_%s_0', group_id)::regclass))
    FROM cleave.outbox_slots() s
$$;

-- Only a table with no key fills n (1 for a row that came, -1 for one that went) and place. Writers keep up no index.
CREATE FUNCTION cleave.create_slot(group_id int, slot int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
    SELECT cleave.hush_capture(true), cleave.run_own_ddl(format(
        'CREATE TABLE cleave.outbox_%1$s_%2$s (xid bigint NOT NULL, relation oid NOT NULL, key text COLLATE "C", n int2, place tid) %3$s
        WITH (autovacuum_enabled = off)',
        group_id, slot, CASE WHEN slot NOT IN (SELECT cleave.outbox_slots()) THEN format('INHERITS (cleave.outbox_%s_0)', group_id) END)), cleave.hush_capture(false)
$$;
REVOKE ALL ON FUNCTION cleave.create_slot FROM PUBLIC;

-- The slot for the transaction's next entry: the one that it has written before, or else the current one. Any slot is safe.
CREATE FUNCTION cleave.outbox_slot(setting text, counter regclass) RETURNS bigint LANGUAGE sql
RETURN coalesce(nullif(current_setting(setting, true), ''), set_config(setting, pg_sequence_last_value(counter)::text, true))::bigint;

-- The settings that decide how a value is printed, and the types that each one matters to besides the unusual ones.
CREATE VIEW cleave.print_settings (name, value, types) AS VALUES
    ('DateStyle', 'ISO', '{date,timestamp,timestamptz}'::regtype[]),
    ('TimeZone', 'UTC', '{timestamptz}'),
    ('IntervalStyle', 'postgres', '{interval}'),
    ('extra_float_digits', '3', '{float4,float8}'),
    ('bytea_output', 'hex', '{bytea}'),
    ('lc_monetary', 'C', '{money}'),
    ('quote_all_identifiers', 'off', '{}'),
    ('search_path', 'pg_catalog, pg_temp', '{}');

-- The SET clauses for a function that prints these types. Each costs time on every call, so common types get none.
CREATE FUNCTION cleave.pin_settings(printed regtype[]) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(string_agg(format(CASE s.name WHEN 'search_path' THEN 'SET %I = %s' ELSE 'SET %I = %L' END, s.name, s.value), ' '), '')
    FROM cleave.print_settings s
    WHERE s.types && printed OR EXISTS (
        SELECT FROM pg_type t
        WHERE t.oid = ANY (printed::oid[]) AND t.typtype <> 'e'
          AND t.oid <> ALL ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,uuid,json,jsonb,inet,cidr,time}'::regtype[]::oid[])
          AND NOT EXISTS (SELECT FROM cleave.print_settings k WHERE t.oid = ANY (k.types::oid[])))
$$;

-- The type under any domains.
CREATE FUNCTION cleave.base_type(given oid) RETURNS oid LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (WITH RECURSIVE under(oid, base) AS (
            SELECT oid, typbasetype FROM pg_type WHERE oid = given
            UNION ALL SELECT t.oid, t.typbasetype FROM pg_type t JOIN under ON t.oid = under.base)
        SELECT oid FROM under WHERE base = 0);
END $$;

-- Says whether an expression gives a row the same value whatever its writer's settings. A cast by way of text need not, though it counts as immutable,
-- unless no setting has a say in the text of any of the expression's types.
CREATE FUNCTION cleave.computes_alike(trees text) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM regexp_matches(trees, ':\w*type(?:id)? (\d\d+)', 'gi') used
        WHERE used[1]::oid <> ALL ('{bool,int2,int4,int8,numeric,text,varchar,bpchar,uuid,json,jsonb,regconfig,tsvector}'::regtype[]::oid[]))
    THEN
        trees := replace(trees, '{COERCEVIAIO ', '{RELABELTYPE ');
    END IF;
    RETURN NOT cleave.is_code(trees) AND NOT EXISTS (
        SELECT FROM regexp_matches(trees, ':(?:op)?funcid (\d+)', 'g') call JOIN pg_proc p ON p.oid = call[1]::oid
        WHERE p.oid >= 10000 OR prorettype = 'cstring'::regtype OR proname = 'quote_ident');
END $$;

-- What the relay must know about a table. The prior layout keeps the key stable and remembers added columns' values.
-- A table stays confined once it is. An enum in a key confines it, because anyone who owns one can give it a cast from text.
-- A table stays carried too: see cleave.carry_generated. One is from the start if a value may depend on its writer's settings, or if it has
-- no key, by which the relay could check what the follower has computed. A key is exact if its column's equality and its index's both go by its text.
CREATE FUNCTION cleave.layout(rel oid, prior jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (WITH key_index AS (
            SELECT i.indexrelid, i.indclass, i.indcollation, k.nums
            FROM pg_index i
            JOIN pg_class c ON c.oid = i.indexrelid AND c.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')
            CROSS JOIN LATERAL (SELECT (i.indkey::int2[])[0:i.indnkeyatts - 1] AS nums) k
            WHERE i.indrelid = rel AND i.indisunique AND i.indisvalid AND i.indpred IS NULL AND i.indexprs IS NULL
              AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = rel AND attnum = ANY (k.nums) AND NOT attnotnull)
              AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = rel AND contype = 'n' AND NOT convalidated AND conkey && k.nums)
            ORDER BY to_jsonb(k.nums) = jsonb_path_query_array(prior, '$.key[*].num') DESC NULLS LAST, i.indisprimary DESC, c.relname
            LIMIT 1
        ), columns AS (
            SELECT a.attnum, a.attname, a.attcollation, t.oid AS base, t.typtype, t.typnamespace, e.typtype = 'e' AS is_enum, jsonb_build_object(
                'num', a.attnum,
                'name', quote_ident(a.attname),
                'declared', format_type(a.atttypid, a.atttypmod),
                'type', format_type(t.oid, -1),
                'generated', a.attgenerated <> '',
                'virtual', a.attgenerated = 'v',
                'print', print,
                'shape', CASE WHEN t.oid >= 10000 THEN cleave.type_shape(t.oid) END,
                'labels', CASE WHEN t.oid >= 10000 THEN cleave.type_labels(t.oid) END,
                'binary', t.typtype = 'e' OR (e.oid < 10000 AND print IS NOT DISTINCT FROM '%s' AND e.typtype <> 'c' AND e.typsend <> 0 AND e.typreceive <> 0 AND e.typname !~ '^reg'),
                'fill', coalesce(
                    jsonb_path_query_first(prior, '$.columns[*] ? (@.num == $n).fill', jsonb_build_object('n', a.attnum)),
                    to_jsonb(array_to_string(a.attmissingval, '')))) AS description
            FROM pg_attribute a
            JOIN pg_type t ON t.oid = cleave.base_type(a.atttypid)
            JOIN pg_type e ON e.oid = CASE WHEN t.typcategory = 'A' AND t.typelem <> 0 THEN t.typelem ELSE t.oid END
            CROSS JOIN cleave.printable(t.oid) print
            WHERE a.attrelid = rel AND a.attnum > 0 AND NOT a.attisdropped
        )
        SELECT jsonb_build_object(
            'name', rel::regclass::text,
            'columns', (SELECT jsonb_agg(description ORDER BY attnum) FROM columns),
            'key', (
                SELECT jsonb_agg(c.description || jsonb_build_object(
                    'equals', format('OPERATOR(%s.%s)', o.oprnamespace::regnamespace, o.oprname),
                    'builtin', c.typnamespace = 'pg_catalog'::regnamespace,
                    'collation', nullif(i.indcollation[k.n - 1], 0)::regcollation,
                    'operand', (SELECT format_type(oid, -1) FROM pg_type WHERE oid = oc.opcintype AND typtype <> 'p'),
                    'exact', o.oid < 10000 AND o.oprleft = CASE WHEN c.typtype = 'e' THEN 'anyenum'::regtype WHEN c.base = 'varchar'::regtype THEN 'text' ELSE c.base::regtype END
                        AND o.oprleft = ANY ('{anyenum,bool,int2,int4,int8,oid,uuid,bytea,date,timestamp,timestamptz,text}'::regtype[]::oid[])
                        AND NOT EXISTS (SELECT FROM pg_collation WHERE oid IN (c.attcollation, i.indcollation[k.n - 1]) AND NOT collisdeterministic)) ORDER BY k.n)
                FROM key_index i
                CROSS JOIN unnest(i.nums) WITH ORDINALITY k (num, n)
                JOIN columns c ON c.attnum = k.num
                JOIN pg_opclass oc ON oc.oid = i.indclass[k.n - 1]
                JOIN pg_amop m ON (m.amopfamily, m.amoplefttype, m.amoprighttype, m.amopstrategy) = (oc.opcfamily, oc.opcintype, oc.opcintype, 3)
                JOIN pg_operator o ON o.oid = m.amopopr),
            'confined', coalesce(prior->'confined' = 'true', false) OR cleave.runs_code(rel) OR EXISTS (
                SELECT FROM columns WHERE is_enum AND coalesce(attnum = ANY ((SELECT nums FROM key_index)::int2[]), true)),
            'shielded', cleave.shielded(rel),
            'carried', coalesce(prior->'carried' = 'true', false) OR EXISTS (
                SELECT FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                WHERE adrelid = rel AND attgenerated = 's' AND NOT (EXISTS (TABLE key_index) AND cleave.computes_alike(adbin))),
            'constrained', EXISTS (
                SELECT FROM pg_index
                WHERE indrelid = rel AND (indisunique OR indisexclusion) AND indexrelid NOT IN (SELECT indexrelid FROM key_index)))
            || CASE (SELECT relkind FROM pg_class WHERE oid = rel) WHEN 'm' THEN jsonb '{"view": true}' ELSE '{}' END);
END $$;

DO $$ BEGIN EXECUTE 'ALTER FUNCTION cleave.layout ' || cleave.pin_settings('{record}'); END $$;

-- Notes keys in a group's outbox, off the fast path. A null key says that the whole table must be read again.
CREATE FUNCTION cleave.note_change(group_id int, rel oid, keys text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('INSERT INTO cleave.outbox_%s_%s (xid, relation, key) SELECT pg_current_xact_id()::text::bigint, $1, unnest($2)',
        group_id, cleave.outbox_slot('cleave.slot_' || group_id, format('cleave.outbox_%s_slot', group_id))) USING rel, keys;
END $$;
REVOKE ALL ON FUNCTION cleave.note_change FROM PUBLIC;

CREATE FUNCTION cleave.capture_truncate() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.is_relay() THEN
        PERFORM cleave.note_change(TG_ARGV[0]::int, TG_RELID, '{NULL}');
    END IF;
    RETURN NULL;
END $$;
REVOKE ALL ON FUNCTION cleave.capture_truncate FROM PUBLIC;

CREATE FUNCTION cleave.printed_columns(layout jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN coalesce(nullif(layout->'key', 'null'), layout->'columns');

-- The expression for what a column of a row prints. Its name is always quoted, since PL/pgSQL reserves more words than SQL.
CREATE FUNCTION cleave.printed_field(described jsonb, of_row text) RETURNS text LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT format(coalesce(described->>'print', '%s'), concat_ws('.', of_row, regexp_replace(described->>'name', '^[^"].*', '"\&"')))
$$;

-- The expression for a row's outbox key: one column's text, or an array of several. A table with no key has the whole
-- row, each value at its column's number. concat prints by the type's own function, where a cast could run a user's.
CREATE FUNCTION cleave.outbox_key(layout jsonb, of_row text) RETURNS text LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE WHEN layout->'key' = 'null' THEN (
        SELECT format('pg_catalog.concat(ARRAY[%s]::pg_catalog.text[])', string_agg(CASE WHEN c IS NULL THEN 'NULL' ELSE format(
            'CASE WHEN pg_catalog.num_nulls(%1$s) OPERATOR(pg_catalog.=) 0 THEN pg_catalog.concat(%1$s) COLLATE pg_catalog."C" END',
            cleave.printed_field(c, of_row)) END, ', ' ORDER BY n))
        FROM generate_series(1, (layout->'columns'->-1->>'num')::int) n
        LEFT JOIN jsonb_array_elements(layout->'columns') c ON (c->>'num')::int = n AND c->'virtual' IS DISTINCT FROM 'true'
    ) ELSE (
        SELECT format(CASE WHEN count(*) = 1 THEN '%s' ELSE 'pg_catalog.concat(ARRAY[%s])' END,
            string_agg(format('pg_catalog.concat(%s) COLLATE pg_catalog."C"', cleave.printed_field(c, of_row)), ', ' ORDER BY n))
        FROM jsonb_array_elements(layout->'key') WITH ORDINALITY k (c, n)
    ) END
$$;

-- The statements that write an entry, or one for each row that a statement has inserted, in whichever slot is current. If none is, the write
-- fails. Twice the usual slots have a plan that is kept.
CREATE FUNCTION cleave.capture_statement(group_id int, rel oid, fields text[], bulk boolean) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT format('CASE %s ELSE EXECUTE pg_catalog.concat(%L, capture.slot, %L) %s; END CASE;', (
            SELECT string_agg(format('WHEN capture.slot OPERATOR(pg_catalog.=) %s THEN %2$s%1$s%3$s%4$s;', slot, head, entry, listed), E'\n')
            FROM generate_series(0, 2 * (SELECT count(*) FROM cleave.outbox_slots()) - 1) slot),
        head, entry || CASE WHEN bulk THEN listed ELSE (SELECT string_agg('$' || n, ', ') FROM generate_subscripts(fields, 1) n) END,
        CASE WHEN NOT bulk THEN 'USING ' || listed END)
    FROM format('INSERT INTO cleave.outbox_%s_', group_id) head, format(' SELECT pg_catalog.txid_current(), ''%s'', ', rel) entry,
        concat(array_to_string(fields, ', '), CASE WHEN bulk THEN ' FROM cleave_inserted' END) listed
$$;

-- A trigger's test for an update that leaves the outbox key as it was. Each expression is compiled anew in every transaction,
-- so the key is not printed for this if its values say as much.
CREATE FUNCTION cleave.keeps_key(layout jsonb) RETURNS text LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE WHEN bool_and(c @> '{"exact": true, "builtin": true}')
        THEN string_agg(format('%s OPERATOR(pg_catalog.=) %s', cleave.printed_field(c, 'OLD'), cleave.printed_field(c, 'NEW')), ' AND ')
        ELSE format('TG_OP OPERATOR(pg_catalog.=) ''UPDATE'' AND %s OPERATOR(pg_catalog.=) %s', cleave.outbox_key(layout, 'OLD'), cleave.outbox_key(layout, 'NEW')) END
    FROM jsonb_array_elements(nullif(layout->'key', 'null')) c
$$;

-- Each table has a function of its own, so that its plans are cached. A search_path would be a sixth of its cost, so it qualifies every name,
-- but for the inserted rows' columns: PostgreSQL would take relation.name for a call of anyone's function once the column had gone.
CREATE FUNCTION cleave.create_capture(group_id int, rel oid, layout jsonb) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    printed regtype[] := ARRAY(SELECT c->>'type' FROM jsonb_array_elements(cleave.printed_columns(layout)) c);
    old_key text := cleave.outbox_key(layout, 'OLD');
    new_key text := cleave.outbox_key(layout, 'NEW');
    rest    text;
BEGIN
    IF layout->'key' = 'null' THEN
        rest := format($body$
            BEGIN
                IF TG_OP OPERATOR(pg_catalog.<>) 'DELETE' THEN %s END IF;
                IF TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN %s END IF;$body$,
            cleave.capture_statement(group_id, rel, ARRAY[new_key, '1', 'NEW.ctid'], false),
            cleave.capture_statement(group_id, rel, ARRAY[old_key, '-1', 'OLD.ctid'], false));
    ELSE
        rest := format($body$
            BEGIN
                IF (%s) IS NOT TRUE THEN
                    IF TG_LEVEL OPERATOR(pg_catalog.=) 'STATEMENT' THEN
                        %s
                        RETURN NULL;
                    ELSIF TG_OP OPERATOR(pg_catalog.<>) 'INSERT' THEN
                        %s
                        IF TG_OP OPERATOR(pg_catalog.=) 'DELETE' THEN RETURN NULL; END IF;
                    END IF;
                END IF;
                %s$body$,
            cleave.keeps_key(layout), cleave.capture_statement(group_id, rel, ARRAY[cleave.outbox_key(layout, NULL)], true),
            cleave.capture_statement(group_id, rel, ARRAY[old_key], false), cleave.capture_statement(group_id, rel, ARRAY[new_key], false));
    END IF;
    EXECUTE format('CREATE OR REPLACE FUNCTION cleave.capture_%s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER %s AS %L; '
        'REVOKE ALL ON FUNCTION cleave.capture_%1$s FROM PUBLIC', rel, cleave.pin_settings(printed), format($body$
        #variable_conflict use_column
        <<capture>> DECLARE
            slot pg_catalog.int8 := cleave.outbox_slot('cleave.slot_%s', 'cleave.outbox_%1$s_slot');%2$s
            RETURN NULL;
        END $body$, group_id, rest));
END $$;

-- Says whether one call can note all the rows of an INSERT. A partition's statement triggers miss the rows that come through its
-- parent, a table with no key needs each row's place, and servers from before 2026 leave out the rows of a MERGE beside an INSERT.
CREATE FUNCTION cleave.captures_in_bulk(rel oid, layout jsonb) RETURNS boolean LANGUAGE sql STABLE
RETURN layout->'key' <> 'null' AND NOT (SELECT relispartition FROM pg_class WHERE oid = rel)
    AND NOT current_setting('server_version_num')::int <@ '{[150000,150018),[160000,160014),[170000,170010),[180000,180004)}'::int4multirange;

CREATE FUNCTION cleave.capture_triggers(rel oid) RETURNS oid[] LANGUAGE sql STABLE
RETURN ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = rel AND starts_with(tgname, 'cleave_capture'));

-- A table's triggers, in bulk or not. Sessions in the replica role have their own, which spares the rest a WHEN. Among those, a
-- subscription's worker fires no statement trigger, so only a router's inserts are left to one. Anyone can set cleave.relay, but the relay is a superuser.
CREATE FUNCTION cleave.capture_design(bulk boolean) RETURNS TABLE (name name, state "char", definition text) LANGUAGE sql IMMUTABLE AS $$
    SELECT name::name, state::"char", format('CREATE TRIGGER %s AFTER %s ON cleave.mould %s %s EXECUTE FUNCTION cleave.%s', name, events, level,
        'WHEN (' || condition || ')', CASE events WHEN 'TRUNCATE' THEN 'capture_truncate(%2$s)' ELSE 'capture_%1$s()' END)
    FROM (VALUES (CASE WHEN bulk THEN 'UPDATE OR DELETE' ELSE 'INSERT OR UPDATE OR DELETE' END, 'REFERENCING NEW TABLE AS cleave_inserted',
        'NOT coalesce(current_setting(''cleave.relay'', true) = ''on'' AND pg_has_role(session_user, 10::oid, ''MEMBER''), false)')) v (by_row, in_bulk, not_relay), LATERAL (VALUES
        ('cleave_capture', 'O', by_row, 'FOR EACH ROW', NULL),
        ('cleave_capture_replica', 'R', by_row, 'FOR EACH ROW', not_relay),
        ('cleave_capture_truncate', 'A', 'TRUNCATE', '', NULL),
        ('cleave_capture_insert', 'O', 'INSERT', in_bulk, NULL),
        ('cleave_capture_replica_insert', 'R', 'INSERT', in_bulk, not_relay),
        ('cleave_capture_subscribed', 'R', 'INSERT', 'FOR EACH ROW', 'coalesce(current_setting(''cleave.epochs'', true), '''') = '''' AND ' || not_relay)
    ) t (name, state, events, level, condition) WHERE bulk OR events <> 'INSERT'
$$;

CREATE FUNCTION cleave.designed_triggers(bulk boolean) RETURNS text[] LANGUAGE sql IMMUTABLE
RETURN ARRAY(SELECT name || state::text FROM cleave.capture_design(bulk) ORDER BY 1);

CREATE FUNCTION cleave.is_armed(rel oid, layout jsonb) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    present text[] := ARRAY(SELECT tgname || tgenabled::text FROM pg_trigger WHERE tgrelid = rel AND starts_with(tgname, 'cleave_capture') ORDER BY 1);
BEGIN
    RETURN present = cleave.designed_triggers(false) OR present = cleave.designed_triggers(true) AND cleave.captures_in_bulk(rel, layout);
END $$;

CREATE FUNCTION cleave.arm_capture(group_id int, rel oid, layout jsonb) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.remove_triggers(cleave.capture_triggers(rel));
    PERFORM cleave.switch_triggers(cleave.add_triggers(rel, format(string_agg(definition, '; '), rel, group_id)), state)
    FROM cleave.capture_design(cleave.captures_in_bulk(rel, layout)) GROUP BY state;
END $$;

CREATE FUNCTION cleave.disarm_capture(rel oid) RETURNS void LANGUAGE sql
RETURN cleave.switch_triggers(cleave.capture_triggers(rel), 'D');

-- What gives an outbox key its meaning. When this changes, the entries so far are useless.
CREATE FUNCTION cleave.outbox_format(layout jsonb) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN jsonb_path_query_array(layout, '$.key[*].num') || jsonb_path_query_array(layout, '$.key[*].type');

-- Says whether a column that the outbox prints has stayed, and its text has come to mean something else, or a new one's fill is not
-- printed as its values are. A layout from before an upgrade may lack a field.
CREATE FUNCTION cleave.reprinted(latest jsonb, prior jsonb) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT EXISTS (
            SELECT FROM jsonb_array_elements(cleave.printed_columns(latest)) now
            LEFT JOIN jsonb_array_elements(prior->'columns') was ON was->'num' = now->'num'
            WHERE was->'type' <> now->'type' OR was->'shape' <> now->'shape' OR NOT now->'labels' @> (was->'labels')
                OR coalesce(was->>'print', '%s') <> coalesce(now->>'print', '%s') AND (was IS NOT NULL OR now->>'fill' IS NOT NULL)));
END $$;

-- Says whether the rows got a new column's value from something that differs between stores, such as now(). A router compares
-- the values of the columns that it names.
CREATE FUNCTION cleave.filled_locally(rel oid, prior jsonb) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT EXISTS (
            SELECT FROM pg_attribute a
            JOIN pg_type t ON t.oid = a.atttypid
            LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
            CROSS JOIN regexp_matches(concat(d.adbin, t.typdefaultbin), 'funcid (\d+)|SQLVALUEFUNCTION|COERCEVIAIO', 'g') call
            WHERE a.attrelid = rel AND a.atthasmissing AND NOT prior->'columns' @> jsonb_build_array(jsonb_build_object('num', a.attnum))
              AND NOT EXISTS (SELECT FROM pg_proc WHERE oid = call[1]::oid AND provolatile = 'i')
              AND (a.attname = ANY (string_to_array(current_setting('cleave.compared_fills', true), chr(1))) AND cleave.is_broadcast()) IS NOT TRUE));
END $$;

-- Leaves out what only says how the relay must work.
CREATE FUNCTION cleave.changes_rows(latest jsonb, prior jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN latest - '{confined,shielded,constrained,carried}'::text[] <> prior - '{confined,shielded,constrained,carried}'::text[];

-- Brings one table's capture up to date with its definition. Until the group has a stream, the caller waits out the table's
-- writers. After that they are shut out, but only for a change that comes of DDL on this very table.
-- It says whether there was no more to do than to record the layout.
CREATE FUNCTION cleave.capture_table(group_id int, rel oid) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    prior  jsonb := (SELECT c.layout FROM cleave.captured c WHERE c.relation = rel);
    latest jsonb := cleave.layout(rel, prior);
    view   boolean := latest ? 'view'; -- which takes no trigger
    armed  boolean := view OR cleave.is_armed(rel, latest);
    touched boolean := NOT view AND cleave.printed_columns(latest) IS DISTINCT FROM cleave.printed_columns(prior);
    rekeyed boolean := touched AND (cleave.outbox_key(latest, 't'), cleave.keeps_key(latest)) IS DISTINCT FROM (cleave.outbox_key(prior, 't'), cleave.keeps_key(prior));
    relabelled boolean := EXISTS (
        SELECT FROM jsonb_path_query(latest, '$.columns[*] ? (@.labels.type() == "object")') now JOIN jsonb_array_elements(prior->'columns') was ON was->'num' = now->'num'
        WHERE NOT now->'labels' @> (was->'labels'));
    refilled boolean := cleave.filled_locally(rel, prior);
    eager  name := (
        SELECT tgname FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid
        WHERE tgrelid = rel AND tgenabled IN ('A', 'R') AND p.pronamespace <> 'cleave'::regnamespace LIMIT 1);
    lossy  jsonb := ( -- one that an earlier version has let in is left to cleave.require_captured
        SELECT c FROM jsonb_path_query(latest, '$.columns[*] ? (@.print == null && @.virtual == false)') c
        WHERE NOT EXISTS (SELECT FROM jsonb_array_elements(prior->'columns') was WHERE was->'num' = c->'num'
            AND (was->>'print' IS NULL OR was->'shape' = c->'shape' AND was->'type' = c->'type')) LIMIT 1);
BEGIN
    IF NOT cleave.is_paired(group_id) THEN -- the move is ending, and the triggers need only do no harm
        PERFORM cleave.disarm_capture(rel) WHERE rekeyed;
        RETURN false;
    ELSIF EXISTS (SELECT FROM cleave.captured c WHERE c.relation = rel AND c.group_id <> $1) THEN
        RAISE feature_not_supported USING -- unsupported.TwoMoves
            MESSAGE = format('table %s is moving with another group, or that move is still being tidied up', rel::regclass),
            HINT = 'Wait until that move has ended.';
    ELSIF lossy IS NOT NULL THEN
        RAISE feature_not_supported USING -- unsupported.Uncopied
            MESSAGE = format('column %s of table %s has the type %s, whose values a copy could change', lossy->>'name', rel::regclass, lossy->>'type'),
            HINT = 'Give it the type text, or a plain xml or tsquery.';
    ELSIF eager IS NOT NULL THEN
        RAISE feature_not_supported USING -- unsupported.Uncopied
            MESSAGE = format('trigger %I on %s fires in the replica role, so it would fire again for each row copied', eager, rel::regclass),
            HINT = 'Use plain ENABLE TRIGGER until the move is finished.';
    ELSIF (SELECT relpersistence FROM pg_class WHERE oid = rel) = 'u' THEN
        RAISE feature_not_supported USING -- unsupported.Uncopied
            MESSAGE = format('table %s is unlogged, so a crash would empty one of its two copies unseen', rel::regclass),
            HINT = 'Make it logged first.';
    ELSIF latest->'columns' = 'null' THEN
        RAISE feature_not_supported USING -- unsupported.Uncopied
            MESSAGE = format('table %s would have no columns while it is moved, so its rows could not be copied', rel::regclass),
            HINT = 'Keep one column until the move is finished.';
    ELSIF armed AND latest = prior THEN
        RETURN true;
    END IF;
    PERFORM cleave.hush_capture(true);
    IF relabelled THEN -- rows travel by their labels, so none may be on its way
        PERFORM cleave.enter_for_ddl(ARRAY[rel]);
        IF view THEN -- which LOCK refuses
            PERFORM cleave.run_own_ddl(format('ALTER MATERIALIZED VIEW %s OWNER TO %s', rel::regclass, relowner::regrole)) FROM pg_class WHERE oid = rel;
        ELSE
            EXECUTE format('LOCK ONLY %s', rel::regclass);
        END IF;
    END IF;
    IF (rekeyed OR NOT armed) AND (prior IS NOT NULL OR EXISTS (SELECT FROM cleave.streams s WHERE s.group_id = $1)) THEN
        EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', rel::regclass);
    END IF;
    IF touched OR NOT view AND to_regproc('cleave.capture_' || rel) IS NULL THEN
        PERFORM cleave.create_capture(group_id, rel, latest);
    END IF;
    PERFORM cleave.arm_capture(group_id, rel, latest) WHERE NOT armed;
    IF prior IS NULL THEN
        UPDATE cleave.last_captured SET at = now();
    ELSIF latest->'confined' <> prior->'confined' THEN
        PERFORM cleave.await_unconfined(rel);
    END IF;
    INSERT INTO cleave.captured VALUES (rel, group_id, nextval('cleave.stamps'), latest)
    ON CONFLICT (relation) DO UPDATE SET version = excluded.version, layout = excluded.layout;
    IF prior IS NULL THEN
        PERFORM cleave.doubt(rel);
    ELSIF cleave.changes_rows(latest, prior) THEN
        PERFORM cleave.doubt_a_little(rel, refilled OR cleave.is_pressing(latest, prior), true);
    END IF;
    IF cleave.outbox_format(latest) IS DISTINCT FROM cleave.outbox_format(prior) OR touched AND cleave.reprinted(latest, prior) OR refilled THEN
        PERFORM cleave.note_reload(rel);
    END IF;
    PERFORM cleave.hush_capture(false);
    RETURN (armed AND NOT touched AND NOT refilled AND NOT relabelled AND latest->'confined' = prior->'confined') IS TRUE;
END $$;

-- Has the follower read a table again, after a change to its rows that fired no trigger. A follower's own changes
-- mirror its owner's, and need no way back. An owner's are writes, which a flip must wait for.
CREATE FUNCTION cleave.note_reload(rel oid) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.enter(c.group_id), cleave.note_change(c.group_id, rel, '{NULL}') FROM cleave.captured c
    WHERE c.relation = rel AND NOT EXISTS (SELECT FROM cleave.authority a WHERE a.group_id = c.group_id AND a.state = 'follower')
$$;

-- A follower computes a row's generated columns anew. Once that may give other values than the owner has stored, because a
-- function or a dictionary has changed, the table is carried: the follower takes the owner's values.
CREATE FUNCTION cleave.carry_generated(rel oid) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE cleave.captured SET layout = layout || '{"carried": true}', version = nextval('cleave.stamps')
    WHERE relation = rel AND layout->'carried' = 'false' AND layout->'columns' @> '[{"generated": true, "virtual": false}]'
$$;

-- Forgets a table that is gone, or whose triggers have been off for every writer.
CREATE FUNCTION cleave.release_table(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
BEGIN
    PERFORM cleave.hush_capture(true);
    DELETE FROM cleave.captured WHERE relation = rel;
    UPDATE cleave.last_captured SET at = now();
    PERFORM cleave.remove_triggers(cleave.capture_triggers(rel));
    EXECUTE format('DROP FUNCTION IF EXISTS cleave.capture_%s', rel);
    PERFORM cleave.forget_load(rel), cleave.forget_proofs(rel);
    PERFORM cleave.hush_capture(false);
END $$;

-- The tables that should be captured. A detached partition stays among them. Unlike pg_partition_tree, this takes no locks.
CREATE VIEW cleave.to_capture AS
WITH RECURSIVE tree (group_id, relation) AS (
    SELECT group_id, unnest(roots) FROM cleave.captures
    UNION SELECT group_id, relation FROM cleave.captured
    UNION SELECT group_id, relation FROM cleave.members JOIN cleave.captures USING (group_id)
    UNION
    SELECT t.group_id, i.inhrelid FROM tree t JOIN pg_inherits i ON i.inhparent = t.relation
)
SELECT t.group_id, t.relation FROM tree t JOIN pg_class c ON c.oid = t.relation AND c.relkind IN ('r', 'm');

-- Keeps a flip from passing DDL on a group's tables or sequences. In the owner that is a write. In the follower it is as the relay's
-- work, which a take-over ends.
CREATE FUNCTION cleave.enter_for_ddl(locked oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    grp int;
BEGIN
    FOR grp IN SELECT group_id FROM cleave.placed WHERE relation::oid = ANY (locked) AND cleave.is_paired(group_id) GROUP BY 1 ORDER BY 1 LOOP
        PERFORM pg_advisory_xact_lock_shared(1668050481, grp);
        PERFORM cleave.refuse(grp) WHERE cleave.epoch(grp) < 0;
        PERFORM pg_advisory_xact_lock_shared(1668050482, grp) WHERE cleave.epoch(grp) = 0;
    END LOOP;
END $$;

-- Looks again at the tables that a DDL statement may have changed. One on a table changes only those that it has locked, unless
-- their row types are in use. It leaves the others to the mover, which may be busy with them.
CREATE FUNCTION cleave.recapture(tag text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    locked oid[] := cleave.locked_relations();
    narrow boolean := tag IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'CREATE INDEX', 'CREATE TRIGGER', 'COMMENT')
        AND current_query() !~* 'concurrently' AND NOT EXISTS (
            SELECT FROM pg_class c JOIN pg_type t ON t.oid = c.reltype
            JOIN pg_depend d ON d.refclassid = 'pg_type'::regclass AND d.refobjid IN (t.oid, t.typarray) AND d.deptype = 'n'
            WHERE c.oid = ANY (locked));
BEGIN
    PERFORM cleave.enter_for_ddl(locked || CASE tag WHEN 'ALTER SCHEMA' THEN ARRAY( -- which locks nothing, and a hand-over names the sequences
        SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid AND relkind = 'S') END);
    IF narrow AND NOT locked && ARRAY(SELECT relation FROM cleave.to_capture UNION ALL SELECT relation FROM cleave.captured) THEN
        RETURN;
    END IF;
    PERFORM cleave.keep_steps_out();
    PERFORM cleave.release_table(relation) FROM cleave.captured WHERE relation NOT IN (SELECT relation FROM cleave.to_capture);
    PERFORM cleave.capture_alike(group_id, array_agg(relation ORDER BY relation)) FROM cleave.to_capture t
    WHERE relation IN (SELECT unnest(locked)) OR NOT narrow AND relation IN (SELECT relation FROM cleave.captured)
    GROUP BY group_id, coalesce(cleave.likeness(relation), relation::text);
    PERFORM cleave.doubt_new_indexes(relation) FROM cleave.captured WHERE relation = ANY (locked);
    PERFORM cleave.doubt(relation), cleave.carry_generated(relation) FROM cleave.redefined(tag) relation WHERE NOT narrow;
END $$;

-- Keeps capture in step with DDL, whether or not it came through a router.
CREATE FUNCTION cleave.follow_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF TG_TAG = 'ALTER DOMAIN' THEN
        PERFORM cleave.await_unconfined(0);
    END IF;
    IF TG_EVENT = 'table_rewrite' THEN
        IF pg_event_trigger_table_rewrite_reason() & 6 <> 0 THEN -- a volatile default or a column's new type
            PERFORM cleave.spare_rewrite(relation), cleave.doubt(relation), cleave.note_reload(relation)
            FROM cleave.captured WHERE relation = pg_event_trigger_table_rewrite_oid();
        END IF;
    ELSIF TG_EVENT = 'ddl_command_start' THEN
        IF current_query() ~* 'concurrently' THEN
            PERFORM cleave.await_unconfined(0);
        END IF;
    ELSIF (SELECT bool_and(in_extension AND classid = ANY ('{pg_proc,pg_operator,pg_opclass,pg_opfamily,pg_cast}'::regclass[]::oid[]))
        FROM pg_event_trigger_ddl_commands())
    THEN
        NULL; -- a script has hundreds of these, and the command that runs it comes here afterwards
    ELSIF TG_TAG <> 'REINDEX' AND NOT cleave.is_hushed()
        AND ((SELECT bool_and(schema_name IN ('pg_temp', 'cleave')) FROM pg_event_trigger_ddl_commands()) IS NOT TRUE
            OR TG_TAG LIKE 'ALTER %' AND cleave.locked_relations() && ARRAY(SELECT relation FROM cleave.captured)) -- as by a temporary type
    THEN
        IF current_setting('transaction_isolation') <> 'read committed'
            AND NOT (SELECT cleave.is_latest('cleave.last_captured', ctid) FROM cleave.last_captured) THEN
            RAISE serialization_failure USING MESSAGE = 'a table has begun or ceased to move since this transaction took its snapshot';
        END IF;
        IF TG_TAG = 'REFRESH MATERIALIZED VIEW' THEN
            PERFORM cleave.follow_refresh(objid) FROM pg_event_trigger_ddl_commands() WHERE object_type = 'materialized view';
        ELSE
            PERFORM cleave.recapture(TG_TAG);
        END IF;
    END IF;
END $$;

CREATE FUNCTION cleave.is_paired(grp int) RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM cleave.authority WHERE group_id = grp AND peer <> '');

-- Keeps a mover that wakes late from setting up a move that has ended, or from stripping the next one.
CREATE FUNCTION cleave.require_paired(group_id int, paired boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.is_paired(group_id) <> paired THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format(CASE WHEN paired THEN 'group %s is not being moved' ELSE 'group %s is being moved' END, group_id);
    END IF;
END $$;

-- Creates a group's outbox. The mover then gives the tables their triggers, and DDL those that it makes.
CREATE FUNCTION cleave.begin_capture(group_id int, roots regclass[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    outbox text := format('cleave.outbox_%s', group_id);
BEGIN
    LOCK cleave.captures IN SHARE ROW EXCLUSIVE MODE;
    INSERT INTO cleave.captures VALUES (group_id, roots) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM cleave.require_named_sequences(group_id);
    UPDATE cleave.last_captured SET at = now();
    EXECUTE format('CREATE SEQUENCE %1$s_slot MINVALUE 0; SELECT setval(''%1$s_slot'', 0)', outbox);
    PERFORM cleave.create_slot(group_id, slot) FROM cleave.outbox_slots() slot;
    EXECUTE format('CREATE VIEW %s AS %s', outbox,
        (SELECT string_agg(format('TABLE %s_%s', outbox, s), ' UNION ALL ') FROM cleave.outbox_slots() s));
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cleave_capture') THEN
        CREATE EVENT TRIGGER cleave_capture ON ddl_command_end EXECUTE FUNCTION cleave.follow_ddl();
        CREATE EVENT TRIGGER cleave_capture_rewrite ON table_rewrite EXECUTE FUNCTION cleave.follow_ddl();
        CREATE EVENT TRIGGER cleave_capture_index ON ddl_command_start WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION cleave.follow_ddl();
        ALTER EVENT TRIGGER cleave_capture_index ENABLE ALWAYS;
        ALTER EVENT TRIGGER cleave_capture ENABLE ALWAYS;
        ALTER EVENT TRIGGER cleave_capture_rewrite ENABLE ALWAYS;
    END IF;
END $$;

-- Drops a group's outbox, once every table has been released.
CREATE FUNCTION cleave.end_capture(group_id int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    outbox text := format('cleave.outbox_%s', group_id);
BEGIN
    LOCK cleave.captures IN SHARE ROW EXCLUSIVE MODE;
    IF EXISTS (SELECT FROM cleave.captured c WHERE c.group_id = end_capture.group_id) THEN
        RAISE object_in_use USING MESSAGE = 'a table''s triggers have been switched on again';
    END IF;
    DELETE FROM cleave.left_subscriptions l WHERE l.group_id = $1 AND NOT cleave.owns($1);
    UPDATE cleave.left_subscriptions l SET connection = '' WHERE l.group_id = $1;
    DELETE FROM cleave.captures c WHERE c.group_id = end_capture.group_id;
    IF NOT FOUND THEN
        RETURN;
    ELSIF NOT EXISTS (SELECT FROM cleave.captures) THEN
        DROP EVENT TRIGGER cleave_capture, cleave_capture_rewrite, cleave_capture_index;
    END IF;
    EXECUTE format('DROP VIEW %1$s; DROP SEQUENCE %1$s_slot; DROP TABLE %2$s', outbox,
        (SELECT string_agg(format('%s_%s', outbox, s), ', ') FROM cleave.slots_of(group_id) s));
END $$;

-- The condition for the outbox entries that a snapshot does not show.
CREATE FUNCTION cleave.unseen_by(s pg_snapshot) RETURNS text LANGUAGE sql IMMUTABLE
RETURN format('(xid >= %L OR xid = ANY (%L))', pg_snapshot_xmax(s), ARRAY(SELECT pg_snapshot_xip(s)));

-- Spares each batch the scan of a large slot that a reader has pinned, as pg_dump does for hours.
CREATE FUNCTION cleave.index_slot(slot text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regclass(slot || '_xid_idx') IS NULL THEN
        EXECUTE format('LOCK ONLY %s IN SHARE MODE NOWAIT', slot);
        PERFORM cleave.hush_capture(true), cleave.run_own_ddl(format('CREATE INDEX ON %s USING brin (xid) WITH (pages_per_range = 16)', slot)), cleave.hush_capture(false);
    END IF;
EXCEPTION WHEN lock_not_available THEN
    NULL;
END $$;
REVOKE ALL ON FUNCTION cleave.index_slot FROM PUBLIC;

-- Truncates the slots that the follower has applied, and moves the writers on to an empty one. It waits for nobody.
-- If transactions pin every other slot, it makes one more for its next call.
CREATE FUNCTION cleave.trim_outbox(group_id int, applied pg_snapshot, rotate_at bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
    outbox  text := format('cleave.outbox_%s_', group_id);
    current int := pg_sequence_last_value(outbox || 'slot');
    slot    int;
    needed  boolean;
    slots   int[] := ARRAY(SELECT cleave.slots_of(group_id));
    filled  boolean := pg_relation_size(outbox || current) >= rotate_at;
    -- Chosen first, because a slot that is truncated below stays locked until the commit.
    empty   int := (SELECT min(s) FROM unnest(slots) s WHERE pg_relation_size(outbox || s) = 0);
BEGIN
    FOR slot IN SELECT s FROM unnest(slots) s WHERE s <> current AND pg_relation_size(outbox || s) > 0 LOOP
        BEGIN
            EXECUTE format('LOCK ONLY %s%s NOWAIT', outbox, slot);
            EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s%s WHERE %s)', outbox, slot, cleave.unseen_by(applied)) INTO needed;
            IF NOT needed THEN
                EXECUTE format('TRUNCATE ONLY %s%s', outbox, slot);
                PERFORM cleave.hush_capture(true), cleave.run_own_ddl('DROP INDEX ' || index), cleave.hush_capture(false)
                FROM to_regclass(outbox || slot || '_xid_idx') index WHERE index IS NOT NULL;
            END IF;
        EXCEPTION WHEN lock_not_available THEN
            PERFORM cleave.index_slot(outbox || slot) WHERE pg_relation_size(outbox || slot) > 4 * rotate_at;
        END;
    END LOOP;
    IF filled AND empty IS NOT NULL THEN
        PERFORM setval(outbox || 'slot', empty);
    ELSIF filled AND ARRAY(SELECT (outbox || s)::regclass::oid FROM unnest(slots) s WHERE s <> current) <@ ARRAY(
        SELECT relation FROM pg_locks WHERE pid IS DISTINCT FROM pg_backend_pid() AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    THEN
        PERFORM cleave.create_slot(group_id, cardinality(slots));
    END IF;
END $$;
