ALTER TABLE cleave.meta ADD other_token text, ADD key text NOT NULL DEFAULT gen_random_uuid();
