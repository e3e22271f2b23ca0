CREATE TABLE cleave.patterns (group_id int NOT NULL, pattern text NOT NULL);
CREATE TABLE cleave.unlisted (relation regclass PRIMARY KEY);
