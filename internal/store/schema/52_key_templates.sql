-- The functions of one stand-in, for cleave.expand. Their bodies are written between $body$ marks.
--
-- Locks live in the child's store, in two levels. Whoever writes a child locks its key shared, and whoever removes a
-- parent locks its key exclusively; each first takes an intention lock on the empty table key_N_lock. A transaction
-- that has locked many keys takes that table in SHARE or EXCLUSIVE mode instead, which bounds its use of the lock table.

CREATE FUNCTION cleave.key_trigger_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE OR REPLACE FUNCTION cleave.key_{id}_child_written() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp {settings} AS $body$
DECLARE
    nulls  int := num_nulls({new_child});
    wanted bigint;
    is_new boolean;
    locks  bigint;
    unused text; -- an assignment is much cheaper than PERFORM
BEGIN
    IF nulls = {width} OR nulls > 0 AND NOT {match_full} THEN
        RETURN NULL;
    ELSIF cleave.key_setting('cleave.catalog') < {since} THEN
        PERFORM cleave.refuse_key_writer(TG_RELID, {name});
    ELSIF NOT cleave.require_router({child_name}, {name}) THEN
        RETURN NULL;
    END IF;
    wanted := hash_record_extended(ROW({child_hashed}), {id});
    is_new := wanted <> cleave.key_setting('cleave.key_{id}_last');
    locks := cleave.key_setting('cleave.key_locks');
    IF is_new AND locks >= 16 * cleave.max_locks() THEN
        LOCK cleave.key_{id}_lock IN SHARE MODE;
    ELSIF NOT is_new OR locks < cleave.max_locks() OR NOT cleave.try_share('cleave.key_{id}_lock') THEN
        LOCK cleave.key_{id}_lock IN ROW SHARE MODE;
        unused := pg_advisory_xact_lock_shared(wanted);
        IF is_new THEN
            unused := set_config('cleave.key_locks', (locks + 1)::text, true) || set_config('cleave.key_{id}_last', wanted::text, true);
        END IF;
    END IF;
    RAISE INFO SQLSTATE 'CL002' USING MESSAGE = 'child {id} ' || CASE nulls WHEN 0 THEN {child_token} ELSE '' END, DETAIL = {child_partition};
    RETURN NULL;
END $body$;

-- Spares the router a probe when the same transaction goes on to write this row's children.
CREATE OR REPLACE FUNCTION cleave.key_{id}_parent_added() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp {settings} AS $body$
DECLARE
    told   bigint := cleave.key_setting('cleave.key_parents');
    moved  text;
    unused text;
BEGIN
    IF {partitioned} THEN -- the new partition's triggers may have changed the key of a row that has just left another
        moved := current_setting('cleave.key_{id}_moved', true);
        IF split_part(moved, ' ', 1) = pg_trigger_depth()::text THEN
            UPDATE cleave.key_changes SET new_key = {new_token} WHERE xact = pg_current_xact_id() AND seq = split_part(moved, ' ', 2)::bigint;
            unused := set_config('cleave.key_{id}_moved', '', true);
        END IF;
    END IF;
    IF told < 256 AND cleave.key_setting('cleave.catalog') >= {since} THEN
        unused := set_config('cleave.key_parents', (told + 1)::text, true);
        RAISE INFO SQLSTATE 'CL002' USING MESSAGE = 'parent {id} ' || {new_token};
    END IF;
    RETURN NULL;
END $body$;

-- An update that takes a row to another partition fires the delete trigger. A partitioned parent therefore records
-- each update as it begins, and the delete finds the new key there.
CREATE OR REPLACE FUNCTION cleave.key_{id}_parent_changed() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp {settings} AS $body$
DECLARE
    was    text := {old_token};
    is_now text := CASE TG_OP WHEN 'UPDATE' THEN {new_token} END;
    source oid := TG_RELID;
    change bigint;
BEGIN
    IF num_nulls({old_parent}) > 0 OR was = is_now THEN
        RETURN NEW;
    ELSIF cleave.key_setting('cleave.catalog') < {since} THEN
        PERFORM cleave.refuse_key_writer(TG_RELID, {name});
    ELSIF cleave.require_router({parent_name}, {name}) AND {partitioned} THEN
        WITH begun AS (
            DELETE FROM cleave.key_changes
            WHERE moving AND xact = pg_current_xact_id() AND hashtext(old_key) = hashtext(was) AND old_key = was AND stand_in = {id}
            RETURNING new_key)
        SELECT coalesce(is_now, min(new_key)),
            CASE WHEN is_now IS NULL AND count(*) > 0 THEN pg_partition_root(TG_RELID) ELSE TG_RELID END
        INTO is_now, source FROM begun;
    END IF;
    INSERT INTO cleave.key_changes (stand_in, relation, old_key, new_key, moving, settings)
    VALUES ({id}, source, was, is_now, TG_WHEN = 'BEFORE', current_setting('cleave.key_settings', true)) RETURNING seq INTO change;
    IF TG_OP = 'DELETE' AND is_now IS NOT NULL THEN
        PERFORM set_config('cleave.key_{id}_moved', pg_trigger_depth() || ' ' || change, true);
    END IF;
    RAISE INFO SQLSTATE 'CL002' USING MESSAGE = 'changed {id} ' || CASE TG_WHEN
        WHEN 'AFTER' THEN was || ' ' || cleave.key_token(current_setting('cleave.key_remover', true)) ELSE '' END;
    RETURN NEW;
END $body$;

-- The function above runs as cleave's superuser, so this one fires just before it, and notes the role and settings that fire both.
-- A trigger's condition cannot tell: within a cascade it is evaluated as the table's owner.
CREATE OR REPLACE FUNCTION cleave.key_{id}_note_remover() RETURNS trigger LANGUAGE plpgsql AS $body$
DECLARE
    unused pg_catalog.text := pg_catalog.set_config('cleave.key_remover', current_user, true);
BEGIN
    IF pg_catalog.current_setting('cleave.key_watch', true) OPERATOR(pg_catalog.<>) '' THEN
        unused := pg_catalog.set_config('cleave.key_settings', cleave.watched_settings(), true);
    END IF;
    RETURN NULL;
END $body$;
$template$;

-- A row that changes partitions gets PostgreSQL's action from the triggers of the statement's table, and the stand-in's from those of its
-- partition. A statement reads the two an instant apart, so in that instant the key may go from stage 2 to 3 or back, and the row would get
-- both actions or none. So in those stages each has a trigger that tells its stage, and the statement fails if they disagree.
CREATE FUNCTION cleave.key_stage_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE OR REPLACE FUNCTION cleave.key_{id}_at_stage() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
    stages text := coalesce(current_setting('cleave.key_{id}_stages', true), ''); -- of the statements under way
BEGIN
    IF TG_LEVEL = 'STATEMENT' THEN
        PERFORM set_config('cleave.key_{id}_stages', CASE TG_WHEN WHEN 'BEFORE' THEN stages || TG_ARGV[0] ELSE left(stages, -1) END, true);
        RETURN NULL;
    ELSIF replace(stages, TG_ARGV[0], '') <> '' THEN
        PERFORM cleave.doom('40001', 'a foreign key changed hands while the statement began', 'Run the transaction again.');
    END IF;
    RETURN NEW;
END $body$;
$template$;

-- Each statement prepares a trigger's condition anew, and would spend longer on putting an SQL body in than on its own row.
CREATE FUNCTION cleave.rechecks_key(written xid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN cleave.key_setting('cleave.catalog') OPERATOR(pg_catalog.>) 0 AND cleave.is_recent(written);
END $$;

-- The triggers, for cleave.add_triggers. PostgreSQL also checks an unchanged key if the transaction has written the row before, which
-- can fail only if the key is NOT VALID. A router says when it is.
CREATE FUNCTION cleave.key_child_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE TRIGGER cleave_key_{rank}_child_insert AFTER INSERT ON cleave.shaped_mould
FOR EACH ROW EXECUTE FUNCTION cleave.key_{id}_child_written();
CREATE TRIGGER cleave_key_{rank}_child_update AFTER UPDATE ON cleave.shaped_mould
FOR EACH ROW WHEN (NOT record_image_eq(ROW({old_child}), ROW({new_child}))
    OR current_setting('cleave.key_{id}_unproven', true) IS NOT DISTINCT FROM '1' AND cleave.rechecks_key(OLD.xmin))
EXECUTE FUNCTION cleave.key_{id}_child_written();
$template$;

CREATE FUNCTION cleave.key_parent_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE TRIGGER cleave_key_{rank}_parent_insert AFTER INSERT ON cleave.shaped_mould
FOR EACH ROW EXECUTE FUNCTION cleave.key_{id}_parent_added();
CREATE TRIGGER cleave_key_{rank}_by_update AFTER UPDATE ON cleave.shaped_mould
FOR EACH ROW WHEN (NOT record_image_eq(ROW({old_parent}), ROW({new_parent}))) EXECUTE FUNCTION cleave.key_{id}_note_remover();
CREATE TRIGGER cleave_key_{rank}_parent_update AFTER UPDATE ON cleave.shaped_mould
FOR EACH ROW WHEN (NOT record_image_eq(ROW({old_parent}), ROW({new_parent}))) EXECUTE FUNCTION cleave.key_{id}_parent_changed();
CREATE TRIGGER cleave_key_{rank}_by_delete AFTER DELETE ON cleave.shaped_mould
FOR EACH ROW EXECUTE FUNCTION cleave.key_{id}_note_remover();
CREATE TRIGGER cleave_key_{rank}_parent_delete AFTER DELETE ON cleave.shaped_mould
FOR EACH ROW EXECUTE FUNCTION cleave.key_{id}_parent_changed();
$template$;

-- Its name puts it after the application's triggers, which may change the new key.
CREATE FUNCTION cleave.key_partition_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE TRIGGER "~cleave_key_{rank}_parent_move" BEFORE UPDATE ON cleave.shaped_mould
FOR EACH ROW EXECUTE FUNCTION cleave.key_{id}_parent_changed();
CREATE TRIGGER "~cleave_key_{rank}_row_at_2" BEFORE UPDATE ON cleave.shaped_mould
FOR EACH ROW WHEN (NOT record_image_eq(ROW({old_parent}), ROW({new_parent}))) EXECUTE FUNCTION cleave.key_{id}_at_stage(2);
CREATE TRIGGER "~cleave_key_{rank}_row_at_3" BEFORE UPDATE ON cleave.shaped_mould
FOR EACH ROW WHEN (NOT record_image_eq(ROW({old_parent}), ROW({new_parent}))) EXECUTE FUNCTION cleave.key_{id}_at_stage(3);
$template$;

CREATE FUNCTION cleave.key_partitioned_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE TRIGGER cleave_key_{rank}_begun_at_2 BEFORE UPDATE ON cleave.mould EXECUTE FUNCTION cleave.key_{id}_at_stage(2);
CREATE TRIGGER cleave_key_{rank}_ended_at_2 AFTER UPDATE ON cleave.mould EXECUTE FUNCTION cleave.key_{id}_at_stage(2);
CREATE TRIGGER cleave_key_{rank}_begun_at_3 BEFORE UPDATE ON cleave.mould EXECUTE FUNCTION cleave.key_{id}_at_stage(3);
CREATE TRIGGER cleave_key_{rank}_ended_at_3 AFTER UPDATE ON cleave.mould EXECUTE FUNCTION cleave.key_{id}_at_stage(3);
$template$;

-- Planning a query runs the functions in its table's indexes and statistics. So cleave.build_key_queries gives each function
-- that reads a table to that table's owner, as whom PostgreSQL's own checks run too.
CREATE FUNCTION cleave.key_query_template() RETURNS text LANGUAGE sql IMMUTABLE RETURN $template$
CREATE TABLE IF NOT EXISTS cleave.key_{id}_lock ();

-- A migration may replace these functions while one waits for its table, whose names it spells. So the first to use a table locks it,
-- and calls its successor if this one has gone by then.
CREATE OR REPLACE FUNCTION cleave.key_{id}_of_{edition}() RETURNS void LANGUAGE sql AS '';

CREATE OR REPLACE FUNCTION cleave.key_{id}_children(text[]) RETURNS TABLE (key text, {child_fields})
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp {settings} AS $body$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT key, {read_child} FROM unnest($1) key;
END $body$;

CREATE OR REPLACE FUNCTION cleave.key_{id}_parents(text[], text[] DEFAULT NULL) RETURNS TABLE (key text, {parent_fields})
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp {settings} AS $body$
#variable_conflict use_column
BEGIN
    RETURN QUERY SELECT key, {read_parent} FROM unnest($1, $2) u(key, new_key);
END $body$;

-- Returns the children's keys whose parent is missing, or present but touched by another transaction. With no
-- transaction prepared before the rows are read, nothing can be committed elsewhere and unseen here, and so settled.
-- Given a transaction id, it also says which parents are as young as that, with a null key if they are in no other doubt.
CREATE OR REPLACE FUNCTION cleave.key_{id}_probe(text, text[], shared boolean, replicated text DEFAULT '')
RETURNS TABLE (key text, present boolean, settled boolean, young boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $body$
#variable_conflict use_column
DECLARE
    unused text := cleave.require_token($1); -- PERFORM would start the executor
BEGIN{parent_guard}
    IF shared THEN -- no deadlock detector knows who waits for this connection
        unused := set_config('lock_timeout', '100ms', true);
    END IF;
    BEGIN -- waits for LOCK as PostgreSQL's own check does, and keeps nothing that a flip would wait for
        LOCK ONLY {parent} IN ROW SHARE MODE;
        RAISE no_data_found;
    EXCEPTION WHEN no_data_found OR undefined_table OR invalid_schema_name THEN
    END;
    BEGIN
        LOCK ONLY {parent} IN ACCESS SHARE MODE;
    EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
    END;
    IF to_regproc('cleave.key_{id}_of_{edition}') IS NULL THEN
        RETURN QUERY SELECT * FROM cleave.key_{id}_probe($1, $2, $3, $4);
        RETURN;
    END IF;
    settled := current_setting('transaction_isolation') = 'read committed' AND NOT EXISTS (SELECT FROM pg_prepared_xact());
    FOR key, present, young IN
        SELECT CASE WHEN p.xmax IS DISTINCT FROM '0' THEN k.key END, p.xmax IS NOT NULL, p.young FROM cleave.key_{id}_children($2) k
            LEFT JOIN LATERAL (
                SELECT p.xmax, CASE WHEN $4 <> '' THEN -- a frozen id can seem to lie in the future
                    age(p.xmin) <= age($4::xid) AND age(p.xmin) > age(pg_snapshot_xmax(pg_current_snapshot())::xid) AND NOT cleave.is_recent(p.xmin) END AS young
                FROM {parent_rows} p WHERE {parent_matches} LIMIT 1) p ON true
        WHERE p.xmax IS DISTINCT FROM '0' OR p.young
    LOOP
        RETURN NEXT;
    END LOOP;
END $body$;

-- Locks the parents of these children's keys as PostgreSQL would, and returns the keys that have none.
CREATE OR REPLACE FUNCTION cleave.key_{id}_pin(text, text[]) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $body$
BEGIN{parent_guard}
    PERFORM cleave.require_token($1);
    BEGIN
        LOCK ONLY {parent} IN ROW SHARE MODE;
    EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
    END;
    IF to_regproc('cleave.key_{id}_of_{edition}') IS NULL THEN
        RETURN QUERY SELECT cleave.key_{id}_pin($1, $2);
        RETURN;
    END IF;
    RETURN QUERY SELECT k.key FROM cleave.key_{id}_children($2) k
    WHERE NOT EXISTS (SELECT FROM {parent_rows} p WHERE {parent_matches} FOR KEY SHARE);
END $body$;

-- Returns the parents' keys that no row has now.
CREATE OR REPLACE FUNCTION cleave.key_{id}_gone(text, text[]) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $body$
BEGIN{parent_guard}
    PERFORM cleave.require_token($1);
    BEGIN
        LOCK ONLY {parent} IN ROW SHARE MODE;
    EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
    END;
    IF to_regproc('cleave.key_{id}_of_{edition}') IS NULL THEN
        RETURN QUERY SELECT cleave.key_{id}_gone($1, $2);
        RETURN;
    END IF;
    RETURN QUERY SELECT k.key FROM cleave.key_{id}_parents($2) k
    WHERE NOT EXISTS (SELECT FROM {parent_rows} p WHERE {same_parent} FOR KEY SHARE);
END $body$;

-- Returns the first of the children's keys that a row still has. The empty token stands for partly NULL keys. With $3 only
-- the transaction's own rows count, since a key that is NOT VALID may have older orphans.
CREATE OR REPLACE FUNCTION cleave.key_{id}_written(text, text[], boolean DEFAULT false) RETURNS TABLE (key text, relation oid)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $body$
BEGIN{child_guard}
    PERFORM cleave.require_token($1);
    RETURN QUERY SELECT k.key, c.tableoid FROM cleave.key_{id}_children(array_remove($2, '')) k,
        LATERAL (SELECT c.tableoid FROM {child_rows} c WHERE {same_child} AND (NOT $3 OR cleave.is_recent(c.xmin)) LIMIT 1) c LIMIT 1;
    IF NOT FOUND AND '' = ANY ($2) THEN
        RETURN QUERY SELECT '', c.tableoid FROM {child_rows} c
        WHERE num_nulls({child_columns}) NOT IN (0, {width}) AND (NOT $3 OR cleave.is_recent(c.xmin)) LIMIT 1;
    END IF;
END $body$;

-- Returns every key that a child has, for validation.
CREATE OR REPLACE FUNCTION cleave.key_{id}_in_use(text) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off {settings} AS $body$
BEGIN{child_guard}
    PERFORM cleave.require_token($1);
    RETURN QUERY SELECT DISTINCT CASE num_nulls({child_columns}) WHEN 0 THEN {stored_token} ELSE '' END FROM {child_rows} c
    WHERE num_nulls({child_columns}) = 0 OR {match_full} AND num_nulls({child_columns}) < {width};
END $body$;

-- Takes the locks of a batch's children, which fire no trigger, and returns the keys whose locks are not free.
CREATE OR REPLACE FUNCTION cleave.key_{id}_share(text, text[]) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
    PERFORM cleave.require_token($1);
    LOCK cleave.key_{id}_lock IN ROW SHARE MODE;
    RETURN QUERY SELECT k.key FROM cleave.key_{id}_children($2) k
    WHERE NOT pg_try_advisory_xact_lock_shared(hash_record_extended(ROW({key_hashed}), {id}));
END $body$;

-- Returns the keys of the parents at these places, or anywhere, that the transaction has locked. With $3 they need not be locked
-- yet. A NULL stands for all parents.
--
-- SQL cannot see whose lock a row has, or how strong. But FOR UPDATE skips the rows of others, and leaves xmax alone only if the
-- transaction has that lock already. A row that it has since updated has lost that trace, and counts if it has any lock.
CREATE OR REPLACE FUNCTION cleave.key_{id}_held(text, tid[], boolean) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off {settings} AS $body$
#variable_conflict use_variable
DECLARE
    places  tid[] := $2;
    lockers text[];
    own     text[];
    keys    text[];
BEGIN{parent_guard}
    PERFORM cleave.require_token($1);
    IF $2 IS NULL AND NOT $3 AND NOT cleave.has_locked_rows({parent_name}) THEN
        RETURN;
    ELSIF $2 IS NULL AND ($3 OR cleave.is_large({parent_name})) THEN
        RETURN NEXT NULL;
        RETURN;
    ELSIF $3 THEN
        RETURN QUERY SELECT {held_token} FROM {parent_rows} p WHERE p.ctid = ANY (places);
        RETURN;
    ELSIF $2 IS NULL THEN
        places := ARRAY(SELECT p.ctid FROM {parent_rows} p WHERE p.xmax <> '0' AND cleave.may_be_running(p.xmax));
    END IF;
    lockers := ARRAY(SELECT concat(p.tableoid, p.ctid, p.xmax) FROM {parent_rows} p WHERE p.ctid = ANY (places));
    BEGIN
        own := ARRAY(SELECT concat(p.tableoid, p.ctid) FROM {parent_rows} p
            WHERE p.ctid = ANY (places) AND cleave.may_be_running(p.xmax) FOR UPDATE SKIP LOCKED);
        keys := ARRAY(SELECT {held_token} FROM {parent_rows} p WHERE p.ctid = ANY (places) AND concat(p.tableoid, p.ctid) IN (SELECT unnest(own))
            AND (concat(p.tableoid, p.ctid, p.xmax) IN (SELECT unnest(lockers)) OR cleave.may_be_running(p.xmin)));
        RAISE no_data_found; -- gives back the locks that this has raised
    EXCEPTION WHEN no_data_found THEN
        RETURN QUERY SELECT unnest(keys);
    END;
END $body$;

-- Waits for those who have written children of these parents, or of any, and keeps others from doing so.
CREATE OR REPLACE FUNCTION cleave.key_{id}_exclude(text, text[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
    locks bigint := cleave.key_setting('cleave.key_exclusions') + coalesce(cardinality($2), 0);
BEGIN
    PERFORM cleave.require_token($1);
    BEGIN
        LOCK ONLY {child} IN ROW SHARE MODE; -- which a flip waits for
    EXCEPTION WHEN undefined_table OR invalid_schema_name THEN
    END;
    IF to_regproc('cleave.key_{id}_of_{edition}') IS NULL THEN
        PERFORM cleave.key_{id}_exclude($1, $2);
        RETURN;
    END IF;
    PERFORM set_config('cleave.key_exclusions', locks::text, true);
    IF $2 IS NOT NULL AND locks <= 16 * cleave.max_locks() THEN
        LOCK cleave.key_{id}_lock IN ROW EXCLUSIVE MODE;
        PERFORM pg_advisory_xact_lock(hash_record_extended(ROW({parent_hashed}), {id})) FROM cleave.key_{id}_parents($2) k;
    ELSE
        LOCK cleave.key_{id}_lock IN EXCLUSIVE MODE;
    END IF;
END $body$;

-- Returns those of the parents' keys that have a child under way, unless a writer of many holds them all.
CREATE OR REPLACE FUNCTION cleave.key_{id}_busy(text, text[]) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
    busy text[];
BEGIN
    PERFORM cleave.require_token($1);
    BEGIN
        busy := ARRAY(SELECT k.key FROM cleave.key_{id}_parents($2[:16 * cleave.max_locks()]) k
            WHERE NOT pg_try_advisory_xact_lock(hash_record_extended(ROW({parent_hashed}), {id})));
        RAISE no_data_found; -- gives back the others
    EXCEPTION WHEN no_data_found THEN
        RETURN QUERY SELECT unnest(busy);
    END;
END $body$;

-- Returns the first of the parents' keys that has a child. Above READ COMMITTED, a child that has gone or changed since the snapshot
-- does not count, as in PostgreSQL. If it still has the key, the next function finds it.
CREATE OR REPLACE FUNCTION cleave.key_{id}_referenced(text, text[]) RETURNS SETOF text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $body$
#variable_conflict use_variable
DECLARE
    cleave_seen   record;
    cleave_reason text;
BEGIN{child_guard}
    PERFORM cleave.require_token($1);
    IF current_setting('transaction_isolation') NOT IN ('repeatable read', 'serializable') THEN
        RETURN QUERY SELECT k.key FROM cleave.key_{id}_parents($2) k
        WHERE EXISTS (SELECT FROM {child_rows} c WHERE {child_matches} FOR KEY SHARE) LIMIT 1;
        RETURN;
    END IF;
    FOR cleave_seen IN SELECT k.key, c.* FROM cleave.key_{id}_parents($2) k,
        LATERAL (SELECT c.tableoid AS part, c.ctid AS place FROM {child_rows} c WHERE {child_matches} OFFSET 0) c
    LOOP
        BEGIN -- the first lock fails after any update, and the second waits for whom PostgreSQL would
            PERFORM FROM {child_rows} c WHERE c.tableoid = cleave_seen.part AND c.ctid = cleave_seen.place FOR SHARE SKIP LOCKED;
            PERFORM FROM {child_rows} c WHERE c.tableoid = cleave_seen.part AND c.ctid = cleave_seen.place FOR KEY SHARE;
            RETURN NEXT cleave_seen.key;
            RETURN;
        EXCEPTION WHEN serialization_failure THEN
            GET STACKED DIAGNOSTICS cleave_reason = PG_EXCEPTION_DETAIL;
            IF cleave_reason <> '' THEN -- only a conflict between SERIALIZABLE transactions has one
                RAISE;
            END IF;
        END;
    END LOOP;
END $body$;

-- Runs on a fresh snapshot, for a REPEATABLE READ transaction ($3) that sees no child of these parents. A row that is
-- here all the same is one that it has removed, or one that is too new for its snapshot, whose xmin is $4. Returns a
-- row that is not certainly the former, and whether it is certainly the latter.
--
-- Its id in xmax does not prove the former, since a new version inherits FOR KEY SHARE from the old. But that lock lets FOR SHARE pass.
CREATE OR REPLACE FUNCTION cleave.key_{id}_unseen(text, text[], xid, xid) RETURNS TABLE (key text, certain boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET lock_timeout = '1s' AS $body$
#variable_conflict use_variable
DECLARE
    cleave_young record;
BEGIN{child_guard}
    PERFORM cleave.require_token($1);
    FOR cleave_young IN SELECT k.key, c.tableoid AS part, c.ctid AS place, c.xmax = '0' AS free
        FROM cleave.key_{id}_parents($2) k JOIN {child_rows} c ON {child_matches}
        WHERE age(c.xmin) BETWEEN age(pg_snapshot_xmax(pg_current_snapshot())::xid) AND age($4) -- a frozen row's can seem later still
    LOOP
        key := cleave_young.key;
        certain := cleave_young.free;
        IF NOT certain THEN
            certain := EXISTS (SELECT FROM {child_rows} c WHERE c.tableoid = cleave_young.part AND c.ctid = cleave_young.place FOR SHARE SKIP LOCKED);
        END IF;
        IF certain OR NOT EXISTS (SELECT FROM {child_rows} c -- anyone else who was in the way has left a trace by now
            WHERE c.tableoid = cleave_young.part AND c.ctid = cleave_young.place AND c.xmax = $3 AND mxid_age(c.xmax) <= 0)
        THEN
            RETURN NEXT;
            RETURN;
        END IF;
    END LOOP;
END $body$;

-- Runs as the child's owner under the session's search_path. See cleave.act_on_children. The body checks that
-- the table has not changed hands. It passes over the children that have gone since the snapshot, as key_N_referenced does.
CREATE OR REPLACE FUNCTION cleave.key_{id}_act(text[], text[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $body$
#variable_conflict use_column
DECLARE
    cleave_seen record;
    cleave_gone pg_catalog.text[];
BEGIN{action_guard}
    IF current_user OPERATOR(pg_catalog.<>) {actor} OR pg_catalog.row_security_active({child_name}::pg_catalog.regclass) THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = 'cleave.key_{id}_act no longer runs as the owner of its table, free of row security',
            HINT = 'The table or its owner was changed without a router. Repeat that change through one.';
    ELSIF pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.=) 'repeatable read' THEN
        FOR cleave_seen IN SELECT c.tableoid AS part, c.ctid AS place FROM cleave.key_{id}_parents($1) k, {child_rows} c
            WHERE {child_matches} AND c.xmax OPERATOR(pg_catalog.<>) '0'
        LOOP
            BEGIN
                PERFORM FROM {child_rows} c WHERE c.tableoid OPERATOR(pg_catalog.=) cleave_seen.part AND c.ctid OPERATOR(pg_catalog.=) cleave_seen.place FOR NO KEY UPDATE;
                RAISE no_data_found; -- so that the transaction keeps no subtransaction for each
            EXCEPTION WHEN no_data_found THEN
            WHEN serialization_failure THEN
                cleave_gone := pg_catalog.array_append(cleave_gone, pg_catalog.concat(cleave_seen.part, cleave_seen.place));
            END;
        END LOOP;
    END IF;
    IF cleave_gone IS NOT NULL AND $2 IS NULL THEN
        {on_delete_but_gone};
    ELSIF cleave_gone IS NOT NULL THEN
        {on_update_but_gone};
    ELSIF $2 IS NULL THEN
        {on_delete};
    ELSE
        {on_update};
    END IF;
    IF FOUND THEN
        RAISE INFO SQLSTATE 'CL002' USING MESSAGE = 'acted {id}';
    END IF;
END $body$;
REVOKE ALL ON FUNCTION cleave.key_{id}_act FROM PUBLIC;

CREATE OR REPLACE FUNCTION cleave.key_{id}_act_as_caller(text[], text[]) RETURNS void LANGUAGE plpgsql AS $body$
#variable_conflict use_column
BEGIN
    IF $2 IS NULL THEN
        {on_delete};
    ELSE
        {on_update};
    END IF;
    IF FOUND THEN
        RAISE INFO SQLSTATE 'CL002' USING MESSAGE = 'acted {id}';
    END IF;
END $body$;
$template$;
