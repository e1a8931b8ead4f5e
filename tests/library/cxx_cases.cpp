// libstdc++'s writers.
#include <charconv>
#include <iomanip>
#include <list>
#include <memory>
#include <set>
#include <sstream>
#include <unordered_map>

#include "tests/library/cases.h"

namespace ccr::testing {
namespace {

// The whole shape, with its colours and its links back.
void note_tree(const std::_Rb_tree_node_base* node, const std::_Rb_tree_node_base* parent) {
  if (node == nullptr) return note("");
  note(*std::_Rb_tree_const_iterator<size_t>(node) * 4 + node->_M_color * 2 + (node->_M_parent == parent));
  note_tree(node->_M_left, node);
  note_tree(node->_M_right, node);
}

template <typename Container>
auto somewhere(Container& container) {
  return std::next(container.begin(), static_cast<ptrdiff_t>(below(container.size() + 1)));
}

// Has no buffer, and throws at a '!'.
class Trickle : public std::streambuf {
 public:
  explicit Trickle(std::string text) : text_(std::move(text)) {}

 private:
  int underflow() override {
    if (next_ == text_.size()) return traits_type::eof();
    if (text_[next_] == '!') throw std::range_error("broken");
    return traits_type::to_int_type(text_[next_]);
  }
  int uflow() override {
    const int symbol = underflow();
    if (symbol != traits_type::eof()) ++next_;
    return symbol;
  }

  std::string text_;
  size_t next_ = 0;
};

void read_something(std::istream& in) {
  auto& text = make_cold<std::string>("old");
  char* const array = cold(12);
  auto& number = make_cold<long>(-1);
  auto& fraction = make_cold<double>(-1);
  try {
    switch (below(9)) {
      case 0:
        std::getline(in, text);
        break;
      case 1:
        std::getline(in, text, pick({',', '\xff'}));
        break;
      case 2:
        in >> text;
        break;
      case 3:
        in >> std::setw(static_cast<int>(below(5))) >> text;
        break;
      case 4:
        in.getline(array, static_cast<std::streamsize>(below(12)));
        break;
      case 5:
        in >> number;
        break;
      case 6:
        in >> fraction;
        break;
      case 7:
        in >> std::ws >> array[0];
        break;
      default:
        in.read(array, static_cast<std::streamsize>(below(4)));
    }
  } catch (const std::ios_base::failure&) {
    note("failure");
  } catch (const std::range_error&) {
    note("broken");
  }
  note(text);
  note({array, 12});
  note({reinterpret_cast<char*>(&fraction), sizeof fraction});
  for (const long value : {number, long{in.rdstate()}, in.gcount(), in.width()}) note(value);
  if (below(4) != 0) in.clear();
  std::destroy_at(&text);
}

}  // namespace

void trees() {
  auto& tree = make_cold<std::multiset<size_t>>();
  const size_t keys = pick({4, 50, 1000});
  for (size_t steps = below(pick({10, 400})), step = 0; step < steps || !tree.empty(); ++step) {
    if (const auto place = somewhere(tree); step < steps && below(3) != 0) {
      below(2) == 0 ? tree.insert(below(keys)) : tree.insert(place, below(keys));
    } else if (place != tree.end()) {
      tree.erase(place);
    }
    const std::_Rb_tree_node_base* const header = tree.end()._M_node;
    if (tree.size() < 10 || below(16) == 0) note_tree(header->_M_parent, header);
    note(tree.empty() ? header->_M_left == header && header->_M_right == header
                      : *tree.begin() * keys + *tree.rbegin());
  }
}

void lists() {
  using List = std::list<size_t>;
  List* const both[] = {&make_cold<List>(), &make_cold<List>()};
  for (size_t step = 0; step < 40; ++step) {
    const size_t which = below(2);
    List &one = *both[which], &other = *both[1 - which];
    const auto place = somewhere(one), first = somewhere(other);
    switch (below(10)) {
      case 0:
        if (place != one.end()) one.erase(place);
        break;
      case 1:
        one.splice(place, other, first, other.end());
        break;
      case 2:
        if (!one.empty()) one.splice(place, one, one.begin());
        break;
      case 3:
        one.swap(below(4) == 0 ? one : other);
        break;
      case 4:
        one.reverse();
        break;
      case 5:
        one.sort();
        break;
      default:
        one.insert(place, below(100));
    }
    for (const size_t value : one) note(value);
    for (auto back = other.rbegin(); back != other.rend(); ++back) note(*back);
  }
  for (List* list : both) list->clear();
}

void hash_tables() {
  auto& table = make_cold<std::unordered_map<size_t, size_t>>();
  for (size_t step = below(300); step > 0; --step) {
    switch (below(60)) {
      case 0:
        table.reserve(below(500));
        break;
      case 1:
        table.rehash(below(500));
        break;
      case 2:
        table.max_load_factor(pick({0.25F, 1.0F, 3.0F}));
        break;
      default:
        below(4) == 0 ? table.erase(below(400)) : table[below(400)] = step;
    }
    note(table.bucket_count());
  }
  for (const auto& [key, value] : table) note(key * 1000 + value);
  std::destroy_at(&table);
}

void cxx_strings() {
  auto& text = make_cold<std::string>(below(30), 'x');
  for (size_t step = 0; step < 12; ++step) {
    const std::string other = random_text(pick({2, 40}), "abc");
    const size_t place = below(text.size() + 1), size = below(40);
    switch (below(9)) {
      case 0:
        text = other;
        break;
      case 1:
        text = '<' + other;
        break;
      case 2:
        text.insert(place, other);
        break;
      case 3:
        text.replace(place, size, text, 0, 9);
        break;
      case 4:
        text.erase(place, size).shrink_to_fit();
        break;
      case 5:
        text.resize(size, '.');
        break;
      case 6:
        text.assign(other.begin(), other.end()).push_back('!');
        break;
      case 7:
        text = text.substr(place) + std::to_string(size * 0.5);
        break;
      default:
        text.append(other);
    }
    note(text);
  }
  std::destroy_at(&text);
}

void output_streams() {
  auto& out = make_cold<std::stringstream>();
  for (size_t step = below(60); step > 0; --step) {
    out << pick({std::dec, std::hex, std::fixed, std::scientific, std::left, std::internal, std::showpos});
    out << std::setw(static_cast<int>(below(30))) << std::setfill(pick({'0', ' '}));
    const size_t number = below(1 << 30);
    switch (below(8)) {
      case 0:
        out << -static_cast<int>(number);
        break;
      case 1:
        out << number << ',' << (number % 2 == 0);
        break;
      case 2:
        out << std::setprecision(static_cast<int>(number % 9)) << number / 1e3;
        break;
      case 3:
        out << random_text(100, "abc");
        break;
      case 4:
        out << "text" << std::endl;  // NOLINT(performance-avoid-endl)
        break;
      case 5:
        out.str(number % 4 == 0 ? "" : out.str());
        break;
      case 6:
        note(++out.iword(static_cast<int>(number % 8)));
        break;
      default:
        out.write("bytes", 5).put('.');
    }
  }
  note(out.str());
  std::destroy_at(&out);
}

void input_streams() {
  const std::string text = random_text(60, pick({"ab1234567890.-  \n,", "abcdefghijklmnop\xff \n!"}));
  auto& buffered = make_cold<std::istringstream>(text);
  Trickle trickle(text);
  std::istream unbuffered(&trickle);
  std::istream& in = below(3) == 0 ? unbuffered : buffered;
  in.exceptions(pick({std::ios::goodbit, std::ios::goodbit, std::ios::badbit, std::ios::failbit}));
  for (size_t step = 0; step < 12; ++step) read_something(in);
  std::destroy_at(&buffered);
}

void conversions() {
  const double scale = pick({1e-9, 0.01, 1.0, 1e200}), value = static_cast<double>(below(1 << 30)) * scale;
  const auto style = pick({std::chars_format::fixed, std::chars_format::scientific, std::chars_format::hex});
  char* const text = cold(300);
  const size_t kind = below(3);
  const auto [end, error] = kind == 0   ? std::to_chars(text, text + 300, value)
                            : kind == 1 ? std::to_chars(text, text + 300, value, style)
                                        : std::to_chars(text, text + 300, value, style, 6);
  note(error);
  note({text, static_cast<size_t>(end - text)});
  auto& parsed = make_cold<double>();
  note(std::from_chars(text + below(2), end, parsed).ptr - text);
  note({reinterpret_cast<char*>(&parsed), sizeof parsed});
  note(std::to_chars(text, text + 2, 1234.5).ec);
}

}  // namespace ccr::testing
