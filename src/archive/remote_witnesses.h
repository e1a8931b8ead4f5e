// A cluster's witnesses, over the network.
#pragma once

#include "archive/records.h"
#include "archive/witnesses.h"

namespace ccr::archive {

class RemoteWitnesses final : public Witnesses {
 public:
  RemoteWitnesses(const Site& site, std::string url, std::stop_token stop = {})
      : site_(site), url_(std::move(url)), stop_(std::move(stop)) {}

  Result<WitnessState> state(const protocol::Member& witness) override { return feed_of(witness).state(); }
  Result<Batch> read_log(const protocol::Member& witness, const protocol::Position& after,
                         const Stored& stored, std::optional<protocol::Index> through) override {
    return feed_of(witness).read_log(after, stored, through);
  }
  Result<Prelude> prelude(const protocol::Member& primary, const protocol::Position& end) override {
    return Feed(site_.security, primary, url_).prelude(end);
  }
  Result<> read_image(const protocol::Member& witness, bool as_stored,
                      const std::function<Result<>(backup::FileReader&)>& read) override;

  // A registration shows a replaced witness late, so it asks every host, until that has said that it has
  // none.
  Former find_former(const protocol::Record& record) override;
  void end_search() override;

  Time now() const override { return Clock::now(); }

 private:
  struct Link {
    Feed feed;
    Time used;
  };

  Feed& feed_of(const protocol::Member& witness);
  Result<> ask(const std::string& name, const std::string& address, const protocol::Record& record,
               std::vector<protocol::Member>& found);

  const Site site_;
  const std::string url_;
  const std::stop_token stop_;
  std::map<protocol::CopyId, Link> links_;
  std::set<std::string> cleared_;  // hosts' names
  Former former_;                  // by the last look
  Time next_look_{};
};

}  // namespace ccr::archive
