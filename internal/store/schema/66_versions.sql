-- Tells rows apart for a statement that cannot read their system columns. See internal/cross/join/versions.go.

-- Lets the transaction ask for the versions of a table's rows by some columns, under the name of a setting.
CREATE FUNCTION cleave.allow_versions(given text, label text, relation regclass, columns name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    claim text;
BEGIN
    PERFORM cleave.require_token(given);
    SELECT jsonb_build_object('table', relation::oid, 'matches', format('k.key = jsonb_build_array(%s)%s', string_agg(format('t.%I', attname), ', ' ORDER BY n),
        string_agg(format(' AND t.%I = (k.key ->> %s)::%s', attname, n - 1, format_type(cleave.base_type(atttypid), -1)), '') FILTER (WHERE attnotnull))) INTO claim -- for its index
    FROM unnest(columns) WITH ORDINALITY c (name, n) JOIN pg_attribute ON (attrelid, attname) = (relation, name);
    PERFORM set_config(label, cleave.time_signature('versions ' || claim) || claim, true);
END $$;

-- Returns a digest for each key of the rows that have it, under the caller's snapshot. It does not show whether there are any.
CREATE FUNCTION cleave.row_versions(label text, keys jsonb[]) RETURNS uuid[]
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    setting text := current_setting(label);
    claim   jsonb;
    rel     regclass;
    salt    text := cleave.time_signature('salt');
BEGIN
    IF left(setting, 64) IS DISTINCT FROM cleave.time_signature('versions ' || substr(setting, 65)) THEN
        RAISE insufficient_privilege USING MESSAGE = 'only a cleave router may call this function';
    END IF;
    claim := substr(setting, 65);
    rel := (claim ->> 'table')::oid;
    IF (SELECT relkind = 'f' FROM pg_class WHERE oid = rel) THEN -- whose rows have no versions
        RETURN '{}';
    END IF;
    RETURN ARRAY(SELECT md5(salt || version)::uuid FROM unnest(cleave.scan(rel, format(
        'SELECT array_agg(concat(key, places) ORDER BY key) FROM (SELECT k.key, array_agg(concat(t.tableoid, t.ctid, t.xmin) ORDER BY t.tableoid, t.ctid) AS places '
        'FROM (SELECT DISTINCT unnest($1)) k (key) LEFT JOIN %s t ON %s GROUP BY 1) r', rel, claim ->> 'matches'), keys)) version);
END $$;
